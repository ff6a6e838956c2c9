# `ASK` ended Node.js processes that use ioredis with replica reads

- **Found by** a tester (a model), whose load program exited. With `scaleReads: 'all'` and expiring keys, it did so at the first killed or frozen primary. The fix of O7 had caused it.
- **Cause:** after `ASK`, ioredis sends `ASKING` and drops its promise. A lost connection rejects that promise, and Node.js exits although the application catches every error.
- **Fix:** ioredis, its fork and libraries without a name get `MOVED`, as before.
- **Test:** `backup_sends_no_ask_to_ioredis_or_an_unnamed_library`.
- **Cost:** the redirect loop of O7 is open again for ioredis (`test_replica_only_reads_of_ioredis_...`, expected to fail). Forwarding the read to the primary would fix both.
