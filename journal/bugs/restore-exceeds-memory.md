# Concurrent `RESTORE` commands exceed `--memory` (partly fixed)

- **Found in** the project's known issues. The measurements are a model's.
- **First cause, fixed:** each of 16 jobs could hold 128 MiB of decoded data and its mutations, outside every budget. `RESTORE` now reserves that memory in the budget
  of long requests before it decodes. The decoded size is unknown, so the limit of the decoder doubles until it suffices.
- **Test:** `restore_reserves_memory_for_its_decoded_payload`.
- **Cost:** up to three times the work of decoding, and one checksum per doubling. Large `RESTORE` commands run one at a time on a server, and can get `TRYAGAIN`.

The peak resident size with `--memory 256MiB`, on three servers of a loaded machine:

| Workload | Before | After |
|---|---|---|
| 24 concurrent payloads of 205 kB, with 5 million compressed items, which exceed the write limit | 679 MiB, 1.6 s | 220 MiB, 4.7 s |
| 24 concurrent sets of 600,000 members | 344 to 394 MiB | 306 to 352 MiB |
| The same sets, one at a time | Not measured | 263 MiB |
| 9 concurrent lists of 2 million items | 558 MiB | 543 MiB |

**Still open:** the attempt fails for writes that are accepted. At the peak, the object cache and the client buffers held under 70 MiB, and a single write at a time
already reaches the limit. So the rest is probably the memory that commits and checkpoints need for an entry of very many mutations; that was not profiled.
Two of the nine list commands also timed out, before and after the change, and 24 of them with retries did not end within 100 s.
`test_concurrent_restores_stay_within_the_limit` remains an expected failure.

## A profile, and a second failed attempt

A temporary allocator recorded the live Rust allocations of 512 KiB or more at the peak, with `--memory 256MiB`.

| Workload | Largest allocations |
|---|---|
| 24 concurrent sets of 600,000 members | The decoded changes and the sorted elements of a checkpoint: 56 + 48 MiB. Request buffers: 24 to 57 MiB. The running request: up to 45 MiB |
| Writes of 30 MB | A checkpoint between the fragments of a write stores them as the tail in the catalog: 38 + 25 MiB, besides RocksDB's copies. The next one reads that record to estimate garbage: 26 MiB |

Keeping the elements in chunks and sorting 4-byte indexes left peaks of 301 and 321 MiB, against 320 and 324 before. It also failed `store_matches_the_model`, and was dropped without a search for that mistake.
A fix needs one budget that checkpoints, request buffers and long requests share.
