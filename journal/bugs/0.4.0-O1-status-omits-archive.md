# The status is healthy while all uploads fail

- **Found by** a tester (a model), after 144 s of failures. The lag also restarted from 0 at each change of primary.
- **Cause:** only a metric knew, and it counted from the promotion.
- **Fix:** heartbeats carry an `ArchiveReport`, from which the managers build the warnings of `admin status` and the status page. Every server uploads its progress, also without
  partitions, and a promoted partition starts with the age of the last such success.
- **Test:** `failing_store_is_reported_with_its_lag_across_a_change_of_primary`.
- **Remains:** a restart of a server resets its lag.
