# A script started again at each uncached key

- **Found by** a tester (a model).
- **Symptom:** after a failover, a script of 40 ms that added 10,000 counters was refused for two minutes.
- **Cause:** arithmetic on the placeholder of a miss ended the run, so each run learned one key.
- **Fix:** after three runs with few misses, a job reads at the miss and continues (`direct_loads.rs`). The results lie beside the cache,
  from which the request borrows, and are merged after the run or at 4 MiB. The script now takes 0.4 s.
- **Tests:** `script_that_depends_on_each_uncached_reply_runs_in_one_pass`. The comparison with the model covers the new path, which tests
  enter after one run.
- **Cost:** a dependency, `elsa`, for the append-only map.
