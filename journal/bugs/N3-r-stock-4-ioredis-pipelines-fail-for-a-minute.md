# Pipelines of ioredis 5 failed for a minute in a healthy cluster

- **Found by** the reviewer of W10's errors (a model). With default settings and a slot map from before servers were added and restarted, ioredis 5.11.1 failed 508 consecutive pipelines of `INCR` and `EXPIRE`, for 52 s. Version 6.2.0 failed one.
- **Cause:** version 5 follows a redirect in a pipeline, and reloads its map, only if all errors are equal. The first write got `MOVED`, and the second a refusal.
- **Fix:** a connection of ioredis has one period of refusals per departure of a server. The same run then failed two pipelines.
- **Test:** `repeated_pipeline_of_ioredis_gets_equal_redirects`.
- **Cost:** later scattered writes are not refused. In 22 kills, version 6.2.0 reordered no pipeline and 0.004% of the groups of concurrent calls, against 0.003% before.
