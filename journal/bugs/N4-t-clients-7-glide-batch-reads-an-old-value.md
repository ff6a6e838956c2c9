# With `PREFER_REPLICA`, a read in a GLIDE batch missed an earlier write

- **Found by** a tester (a model), in 97 of 100 batches of `SET` and `GET`.
- **Cause** (inferred): the library sends the read to a replica port, on another connection.
- **Fix:** as for redis-py, `CLUSTER SLOTS` lists no replicas to GLIDE. It has no cost, because GLIDE never read at a backup.
- **Test:** `libraries_that_split_pipelines_get_no_replica_ports`.
