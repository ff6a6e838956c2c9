# Long pipelines got errors on a healthy cluster

- **Found by** a tester (a model), who reviewed the change of the default to `--lease-period 0`.
- **Symptom:** a client that read its replies 5 s late got `TIMEDOUT` for 6 of 400 writes. A pipeline of 2 s that ended with a half-close got it for 2,272 of 4,000.
- **Cause:** the first read now waits for a confirmation, so up to 4,096 requests are parked behind it. Their hold timeout and their age as late writes ran
  from that moment. With a lease they had stayed in the input buffer, where they age only during a stall.
- **Fix:** the time in which the first request of a sequence waits only for turn budget, for under 200 ms, or for a client that does not read, is excluded from its age.
  A successor is no older than its predecessor.
- **Rejected:** restarting the timeout after every answered read. A pipeline of alternating reads and stalled writes would take 4 s per write.
- **Tests:** `parked_pipeline_does_not_age_while_it_executes`, `parked_pipeline_does_not_age_while_its_client_does_not_read`. The first version of the former
  passed without the fix, because the simulator charges nothing for executing a request.
- **Cost:** 32 bytes per parked request.
