# `INFO keyspace` omitted a partition that a job held

- **Found by** a tester (a model).
- **Symptom:** no `db0` line for 100 keys during a long request.
- **Cause:** the statistics used the count of `DBSIZE`, which is absent while the partition is closed.
- **Fix:** they use the state of the last committed write, which a closed partition still knows. A partition counts as empty only while its
  promotion replays the log.
- **Tests:** `statistics_count_the_keys_of_a_partition_that_a_job_holds`.
- **Cost:** none.
