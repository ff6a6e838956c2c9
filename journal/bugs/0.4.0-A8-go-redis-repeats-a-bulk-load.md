# go-redis repeats a bulk load that advances for over 5 s

- **Found by** a model that read the library's source, and listed as K21.
- **Cause:** go-redis has one timeout for all replies of a pipeline. Above 4,096 requests or 8 MiB, a pipeline counted as a bulk load, which had no limit.
- **Fix:** on a connection named go-redis, a server refuses further writes after 3.5 s, and the proxy applies its limit to pipelines of any size.
- **Tests:** `bulk_load_of_go_redis_is_answered_within_its_timeout`, `bulk_load_is_recognized_before_its_requests_are_executed`. `pipelines_that_wait_for_write_capacity_take_turns` had used that name for an unknown library, and now uses another.
- **Measured** once, with 20,000 scripts on a plain socket with that name: 6.2 s at a server and 6.9 s at the proxy before, and 3.5 and 3.8 s after. Each counter equalled the number of successful replies. go-redis itself was not run, because no Go module proxy was reachable.
- **Cost:** a program with longer timeouts gets `TIMEDOUT` for such a pipeline, unless `--reply-timeout` is raised. At the proxy, that extends only the last 1.5 s.
- **Open:** a connection without the name, forwarded writes, and a pipeline that is slow because of its reads.
- **Open, not attempted:** a reviewing tester (a model) showed that 3,000 values of 100 kB on slow disks take 7 s at a server, with applied writes behind refused ones, and 20 s at the proxy. By reading, `record_flush` ends the period whenever all parsed requests are answered, although input is pending. Expected failure: `test_pipeline_of_go_redis_with_large_values_ends_at_its_timeout`.
