# A drain ended before its copies

- **Found by** a tester (a model) as a lead, and reproduced by another model.
- **Symptom:** the drained server was killed, and `admin drain` exited 0 while 10 of 16 partitions had two copies.
- **Cause:** the command waited until the server was no member, which an eviction also achieves.
- **Fix:** if that server does not run, the command also waits until every partition has three full copies.
- **Test:** `drain_of_a_stopped_server_waits_for_the_copies`, which failed in 2 of 3 runs without the fix.
- **Cost:** such a drain also waits for unrelated repairs.
- **Not checked:** a server that is evicted during its drain but keeps running. That became [N4-t-tools-1](N4-t-tools-1-drain-of-an-evicted-server.md).
