# redis-rs applied a part of a pipeline twice at a planned move

- **Found by** a tester and a developer (models): 28 of 21,141 pipelines in 15 graceful restarts, without an error.
- **Cause:** the library repeats a whole pipeline if any of its replies is `MOVED`, `ASK` or `TRYAGAIN`.
- **Fix:** the requests behind a logged write of such a pipeline get `TIMEDOUT` (`repeated_pipelines.rs`). None of 33,663 pipelines was repeated in 16 restarts, and 32 failed.
- **Test:** `partly_applied_pipeline_of_redis_rs_gets_no_redirect`.
- **Limit:** RESP does not mark the end of a pipeline. If the network delays its rest at a request boundary until all earlier replies are ready, the server sees two pipelines. [A later fix](N5-t5-clients-2-segment-gap-ends-a-pipeline.md) covers short delays.
- **Cost:** those errors, which can also reach concurrent single commands of one slot. One more system call when a redis-rs connection has all replies to its writes.
