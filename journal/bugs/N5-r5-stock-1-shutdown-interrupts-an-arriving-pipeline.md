# N5-r5-stock-1: a graceful stop interrupted a pipeline that was still arriving

- **Found by** a tester (a model). redis-py sent 5,000 `RPUSH` of 4 kB over a link of 100 Mbit/s, and the primary got SIGTERM after 0.4 s. The list had 5,887 and 5,913 items in two runs, without an error.
- **Cause:** the server redirected faster than the input arrived, so it had neither unexecuted input nor unsent replies, and exited after 500 ms. redis-py had read no reply yet, and repeated the whole pipeline.
- **Fix:** a pipeline also counts as unfinished for 500 ms after a read of 512 bytes or more, if its connection has a library name. Tools without one can ignore redirects, and would delay every stop.
- **Test:** `stopping_server_waits_for_a_pipeline_that_is_still_arriving`, which failed without the fix. On real processes, the list then had exactly 5,000 items in three runs.
- **Cost:** a library that keeps sending such input to a stopping server delays its exit by up to 4 s.
- **Open:** a pipeline that takes longer, pauses for 500 ms, or has no library name.
  **Tests:** `known_issue_stopping_server_interrupts_a_pipeline_that_pauses` and `known_issue_stopping_server_interrupts_a_pipeline_without_a_library_name`.
- **Review** (a model): no existing test changed. In 8 restarts under single writes and pipelines of 4 kB values from redis-py, each exit took 0.6 s, and no write failed or was applied twice.
