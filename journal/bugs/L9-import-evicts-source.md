# L9: a live import made its source evict keys

**Found by** a tester (a model) that read `fetch_samples`. A source with `maxmemory` lost 48 to 99% of its keys, and the import replayed the
deletions and exited with 0.

**Cause.** A request took up to 2,000 `DUMP`s, by the sizes of the *previous* samples. The source buffers all replies, and client buffers count toward `maxmemory`.

**Fix** (`import/samples.rs`). Each key is measured with `MEMORY USAGE key SAMPLES 0` when it is queued. A request takes the keys that fit a quarter of the
free memory (`INFO memory`, read before each request), between 64 KiB and 8 MiB. One key above 1 MiB and above half of the free memory fails the import with its name.
Evictions during the import are reported.

**Rejected.** A Lua script that dumps until a byte limit cannot call `ROLE`, so its samples have no offset. The default `SAMPLES 5` misses a hash with a few huge fields.
Failing on any eviction would exclude every cache that lives at its limit; such a source gets requests of 64 KiB, like those of its own clients.

**Tests.** `copies_large_keys_after_small_ones_without_an_eviction` and `does_not_read_a_key_that_exceeds_the_free_memory` in `tests/import/source_faults.rs`.

**Cost.** One more command per sampled key and two more round trips per request; not timed. The source's user needs `MEMORY USAGE`. `MEMORY USAGE` can be several times the size of
the `DUMP`, so a large collection on a tight source may be refused although it would have fitted. A key that grows between its measurement and its `DUMP` is not covered.
