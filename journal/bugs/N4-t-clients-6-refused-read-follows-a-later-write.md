# A refused read was repeated behind a later write of its pipeline

- **Found by** a tester (a model): beside 100 clients with long scripts, redis-py's `LRANGE list 0 -1; DEL list` returned no items, and deleted 20,000.
- **Cause:** the read got `TRYAGAIN` at its timeout, and the write behind it then ran.
- **Fix:** every refusal is `TIMEDOUT` if a write of the same connection and partition is parked behind it. If the rest of a redis-py pipeline is still unexecuted input, it gets the refusals of `bug-N4-t-clients-4-*`.
- **Test:** `held_read_gets_no_retryable_error_if_a_write_waits_behind_it`.
- **Cost:** after a wait of 4 s, the application sees an error for such a read, instead of an automatic retry.
- **Limit:** for other libraries, a write that is still unexecuted input, as behind 4,096 requests, is not detected.
