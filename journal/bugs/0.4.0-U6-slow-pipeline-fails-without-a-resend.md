# U6: a slow pipeline failed although its client would not repeat it

**Found by** a tester (a model). 76 of 100 pipelined scripts of 0.2 s failed through the proxy.

**Cause.** go-redis repeats a pipeline after 5 s in total, and its name can be disabled. So every connection without a known name got a limit of about 4 s.

**An attempt that was undone** (ae7d5c4e). go-redis 9 begins each connection with `HELLO`, so a connection with neither that nor a name lost the limit. A reviewer (a model) objected that go-redis 8 sends neither.
With a timeout of 5 s or more, it would then apply a slow pipeline twice, which is worse than the error.

**Still open.** `test_pipeline_of_short_scripts_outlasts_the_reply_timeout_of_the_proxy` is expected to fail. Libraries with a known name have no such limit.

## Further open cases

Each has the same bytes as a client that would lose an update or apply a write twice.

| Case | The other client | Rejected option |
|---|---|---|
| A script of 2 s, and the writes behind it | Jedis before 5.0, which has no name and repeats after 2 s | |
| A Celery worker exits in a stall of 3 s | redis-py with `socket_timeout=2` | 4.5 s for connections named redis-py. Programs with a shorter timeout, which are safe with 0.4.0, would silently apply writes twice. RESP3 pushes restart the timeout of the synchronous client only (from memory of its source) |
| A transaction after another connection's abandoned `WATCH` | A library that reconnects after a load balancer has closed its idle connection, and writes other keys than it has watched | Exempting a close without an unanswered request, or other keys |
