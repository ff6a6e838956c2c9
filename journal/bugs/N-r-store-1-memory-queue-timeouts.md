# Long requests that waited for memory all timed out

- **Found by** a tester (a model): 16 clients repeated a script of 0.7 s with a heap of 20 MB, in 16 partitions of a server with 256 MiB.
  In 20 s, 2 scripts succeeded and 77 timed out. Before long requests had a shared memory budget, 54 succeeded.
- **Cause:** the hold timeout kept running while a request waited for the overdraft. The oldest request got it shortly before its timeout
  and was cancelled, and so was each later one.
- **Fix:** the grant restarts the timeout, as the start of a queued long request does.
- **Test:** `script_that_has_waited_for_memory_gets_a_new_hold_timeout`.
- **Cost:** such a request may be answered up to 4 s later.
