# With replica reads, a read in a redis-py pipeline misses an earlier write

- **Found by** a tester (a model), in about 60% of pipelines of `SET` and `GET`.
- **Cause:** the library chooses a server for each command. The two are concurrent, so the history is linearizable.
- **Open.** The read can arrive before the write has left the client, so no server can know of it. After a refusal, the library would repeat the read behind the whole pipeline, where it sees later writes.
  Listing no replicas to redis-py would avoid the case only by removing its replica reads.
- **Test:** `test_replica_read_of_redis_py_sees_an_earlier_write_of_its_pipeline`, expected to fail.
