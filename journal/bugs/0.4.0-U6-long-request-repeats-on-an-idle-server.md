# A long request on an idle server repeated until its timeout

- **Found by** a tester (a model). An `EVAL` that only computed for 0.5 s ran 19 times and got `TIMEDOUT`. `EVAL_RO`, or any other traffic, hid it.
- **Cause:** a write needs a comparison of the clocks from the last 300 ms, also when it takes the result of its job. An idle primary renews nothing, so the request waited for a comparison,
  lost its ticket, and started again.
- **Fix:** every 50 ms, a primary renews the lease of each partition whose long request waits for a job.
- **Rejected:** keeping the ticket during the wait. The store pins a result only until the end of the turn.
- **Test:** `long_script_of_an_idle_partition_runs_once`. A first version with a slow disk caused a failover instead.
- **Cost:** 20 probes per second and backup during a long request.
