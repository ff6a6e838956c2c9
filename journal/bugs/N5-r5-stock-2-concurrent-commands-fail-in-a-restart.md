# N5-r5-stock-2: concurrent commands of redis-rs fail in a rolling restart (open)

- **Found by** a tester (a model). 32 tasks shared one connection and incremented one key. One rolling restart gave 18,176 `TIMEDOUT` within 487 ms, and a client with a pipeline of 50 commands every 20 ms got 21.
  No failed request was applied. Neither client got an error before [the fix for segment gaps](N5-t5-clients-2-segment-gap-ends-a-pipeline.md). 8 tasks on one key, and 100 tasks on 500 keys, got none in either build.
- **Cause:** independent commands have the same bytes as the delayed rest of a pipeline.
- **Rejected:** `MOVED` once a `TIMEDOUT` has been sent. In redis-rs 1.8.6, `choose_response` repeats a pipeline at any redirect, also behind another error. Reverting the fix would apply writes twice without an error, which is worse.
- **Test:** `known_issue_command_of_redis_rs_fails_behind_concurrent_writes_at_a_graceful_stop`.
