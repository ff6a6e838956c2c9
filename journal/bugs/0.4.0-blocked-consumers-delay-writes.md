# 5,000 blocked consumers of a group made half of 300 `XADD`s fail

- **Found by** a tester (a model). The primary spent over 20 ms per entry, and the writes behind it timed out. 0.4.0 does the same.
- **Cause:** a write makes every reader of its stream ready, and the next write of the slot waits for all their attempts.
- **Fix:** once a consumer blocks again, the ready ones with the same group and streams do not run.
- **Open:** each write still visits the index entry of every reader, and readers of different groups or ids, or inside `RKV.ONCE`, each get an attempt.
- **Test:** `entry_causes_one_needless_attempt_for_all_other_consumers_of_a_group`.
