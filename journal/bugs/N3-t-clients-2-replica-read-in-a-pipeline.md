# With replica reads, a read in a redis-py pipeline missed an earlier write

- **Found by** a tester (a model), in about 60% of pipelines of `SET` and `GET`.
- **Cause:** the library chooses a member for each command. The read can arrive before the write has left the client, so no server can know of it.
- **Fix:** `CLUSTER SLOTS` lists no replicas to redis-py and valkey-py. Their settings for replica reads still work, and reach the primaries. None of 300 pipelines then read an old value.
- **Test:** `test_replica_read_of_redis_py_sees_an_earlier_write_of_its_pipeline`.
- **Cost:** these libraries no longer spread the reads of a hot key, unless the application adds `unordered` to the library name. The two tests of their reads at backups now do so.
- **Rejected:** a refusal at the backup. The library would repeat the read behind the whole pipeline, where it sees later writes.
- **Limit:** a client that removes or replaces the library name still gets replicas.
- **Review** (another model): the two tests keep their assertions. All four strategies of redis-py and all six of GLIDE read correctly without listed replicas, also after a failover.
