# N-r-copies-2: a large write stalled all writes of its server

**Found by** a tester (a model), on real processes. With `--memory 256MiB`, a repeated `MSET` of 30 MB had no reply after 60 s, and small writes to other partitions timed out.
Without the small writes it took 1.3 s. On 5d6e683, one of twelve such writes took 14 s.

**Cause.** The request pinned the 30 MB that it replaced, in a cache with a budget of 17 MB. The store then held all writes while any was unpersisted. Each checkpoint
let few of the 192 fragments pass, until the next small write. The objects could be evicted only after the last fragment.

**Fix.** The fragments of an executed write, including the last, ignore `Store::is_write_throttled`. The limits of replication still apply.

**Test:** `fragments_do_not_wait_for_a_cache_that_their_request_has_pinned`. Sixteen such writes now took 0.5 to 2 s each. Small writes still wait for checkpoints meanwhile, for up to 1.7 s.
