# U6: a slow pipeline failed although its client would not repeat it

**Found by** a tester (a model). 76 of 100 pipelined scripts of 0.2 s failed through the proxy.

**Cause.** go-redis repeats a pipeline after 5 s in total, and its name can be disabled. So every connection without a known name got a limit of about 4 s.

**Fix.** go-redis 9 begins each connection with `HELLO`, with any options (read in its source). A connection with neither `HELLO` nor a name now has only the timeout per reply. go-redis 8 sends neither,
but its default timeout of 3 s was below that limit already. If its timeout is raised, it must now exceed the duration of its pipelines.

**Tests.** `slow_pipeline_of_a_client_without_a_name_or_hello_has_no_limit` and `test_pipeline_of_short_scripts_outlasts_the_reply_timeout_of_the_proxy`. The unnamed client of
`short_pipeline_of_slow_writes_fails_before_go_redis_would_repeat_it` now sends `HELLO 2`, as that library does.

## The cases that remain

Each has the same bytes as a client that would lose an update or apply a write twice.

| Case | The other client | Rejected option |
|---|---|---|
| A script of 2 s, and the writes behind it | Jedis before 5.0, which has no name and repeats after 2 s | |
| A Celery worker exits in a stall of 3 s | redis-py with `socket_timeout=2` | 4.5 s for connections named redis-py. Programs with a shorter timeout, which are safe with 0.4.0, would silently apply writes twice. RESP3 pushes restart the timeout of the synchronous client only (from memory of its source) |
| A transaction after another connection's abandoned `WATCH` | A library that reconnects after a load balancer has closed its idle connection, and writes other keys than it has watched | Exempting a close without an unanswered request, or other keys |
