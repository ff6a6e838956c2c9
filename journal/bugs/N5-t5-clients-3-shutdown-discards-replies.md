# N5-t5-clients-3: a graceful stop discarded the replies of applied writes

- **Found by** a tester (a model). After SIGTERM during a redis-py pipeline of 40,000 pairs of `RPUSH` and `HGETALL`, the list had over 4,000 duplicates, without an error.
- **Cause:** the server exited 500 ms after its handover, although the connection had unsent replies and unexecuted input.
- **Fix:** such a RESP connection delays the exit by up to the hold timeout of 4 s.
- **Test:** `stopping_server_finishes_the_replies_of_a_pipeline`, which failed without the fix.
- **Cost:** a client that does not read its replies delays a stop by 4 s.
- **Open:** slower pipelines, because a stop must end. **Test:** `known_issue_stopping_server_discards_replies_after_the_hold_timeout`.
- **Review** (a model): no existing test changed. The tester's script gave exactly 40,000 items. The exit took 0.6 to 0.7 s with an idle client, a partial command, a blocked pop with commands behind it,
  an open transaction and `valkey-benchmark -P 200`. The fix missed [a client that is still sending](N5-r5-stock-1-shutdown-interrupts-an-arriving-pipeline.md).
