# N5-t5-clients-2: a gap between TCP segments ended a redis-rs pipeline

- **Found by** a tester (a model): on a link of 5 Mbit/s with repeated drains, 10 of 318 pipelines were partly applied twice, without an error.
- **Cause:** if a segment ended at a request boundary and all replies were ready, the server forgot the pipeline's logged writes. Its rest then got `MOVED`.
- **Fix:** after several requests with 512 bytes or more, a pipeline stays open until 500 ms after its last logged write or first retryable reply.
  The tester's script then repeated none of 636 pipelines, and 16 failed. Beside it, the previous build repeated 7 of 317, and 1 failed.
- **Tests:** `pipeline_of_redis_rs_continues_after_a_short_gap_behind_a_full_segment` and `errors_do_not_extend_a_pipeline_of_redis_rs`, which failed without the fix.
  `sequential_commands_of_redis_rs_form_no_pipeline` failed with its first version.
- **Cost:** a client that sends such pipelines or concurrent commands to one slot back to back gets `TIMEDOUT` instead of `MOVED` for up to 500 ms after a change of primary. Those requests have no effect.
- **Open:** a longer gap, or one behind a single request or fewer bytes. A new pipeline has the same bytes, and must get `MOVED` at some time. **Test:** `known_issue_long_gap_ends_a_pipeline_of_redis_rs`.
- **Review** (a model): no existing test changed. The cost [fails requests in a rolling restart](N5-r5-stock-2-concurrent-commands-fail-in-a-restart.md).
