# N5-t5-clients-1: a new primary applied the rest of a redirected redis-rs pipeline

- **Found by** a tester (a model): 6 of 9,800 pipelines of 5,000 `INCR` were partly applied twice, without an error, when the balancer returned their partition.
- **Cause:** redis-rs repeats a whole pipeline after any redirect or `TRYAGAIN`. The server prevented such a reply behind a logged write, but not a write behind such a reply.
- **Fix:** after such a reply, also to a leading read, the primary refuses the rest of the pipeline. The tester's script then repeated none of 8,200 pipelines, and 8 failed.
- **Tests:** `new_primary_refuses_the_rest_of_a_redirected_pipeline_of_redis_rs` and `primary_refuses_the_rest_of_a_pipeline_of_redis_rs_after_a_retryable_error`. Both failed without the fix.
- **Cost:** independent commands of that slot that are in flight on the same connection get `TRYAGAIN` too, or `TIMEDOUT` if a write waits behind them.
- **Not covered,** and not reproduced: `CLUSTERDOWN` from a server without any map that becomes the primary within the same pipeline.
- **Review** (a model): no existing test changed. In a rolling restart with up to 200 tasks on one connection, every period of errors ended within 500 ms, and no write was applied twice.
