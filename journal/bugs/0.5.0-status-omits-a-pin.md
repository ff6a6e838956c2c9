# `admin status` does not report that a restore suspends the pruning

- **Found by** a model tester, after killing a restore.
- **Cause:** the pruning ended silently at a pin.
- **Fix:** a primary reports it while a pin keeps an expired object, and repeats the pruning at each check until it succeeds.
- **Rejected:** listing the pins at each check, which adds a request per partition and warns of every healthy restore.
- **Test:** `test_status_reports_an_abandoned_restore`.
- **Cost:** a pinned partition lists its whole log at each check.
