# The drain of an evicted server ended before its copies

- **Found by** a tester (a model) on real processes.
- **Symptom:** the drained server paused for 300 ms, and `admin drain` exited 0 while 12 of 16 partitions had two copies.
- **Cause:** the fix of N3-r-tools-2 waited for the copies only if the server was down. An eviction also empties a running one.
- **Fix:** every drain waits until all partitions have three full copies. Waiting only for the server's own partitions was rejected, since a repeated command no longer knows them.
- **Test:** `drain_of_an_evicted_running_server_waits_for_the_copies`. Two earlier versions, which stopped or froze the server before the drain, passed without the fix.
- **Cost:** every drain also waits for unrelated repairs, and thus for the replacement timeout if another server is down.
- **Review** by a second model. The test passed 36 of 36 runs on two saturated cores, and failed 3 of 3 with 0822573. The test of a stopped server keeps its workload and assertion.
  On real processes, drains finished for a replacement, a paused balancer, two servers at once, a stalled receiver and a cluster of 0.2.0. With another server down, one took 58 s.
