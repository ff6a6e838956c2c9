# `XREADGROUP` without `COUNT` exceeds `--memory`

- **Found by** a tester (a model): one request on 1.7 million entries reached 716 MiB of 512, and was then refused.
- **Cause:** a group kept every changed pending entry in a map until the end of the command, so the limit of a write applied only after the map and the whole reply existed.
- **Fix:** the commands that visit each pending entry once (`XREADGROUP`, `XAUTOCLAIM`, `XGROUP DELCONSUMER`) write them in batches of 1,024, which the write limit and the job's reservation count. The reply follows the mutations.
- **Test:** `test_group_reads_a_backlog_without_count_within_the_limit`: 314 MiB of 256 before, and 192 after (measured, one run each).
- **Cost:** none. A read whose pending entries exceed the write limit is still refused.
