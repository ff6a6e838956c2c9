# N2-sim-1: a restarted server stopped as a copy of itself

**Found by** swarm seed 411502890, one of about 200,000 fresh seeds. It is a side effect of the fix of H7.

**Cause.** The network duplicated and delayed a heartbeat of the stopped process, so the leader heard it after the successor had appeared at the same address. It answered `StoreInUse`,
and the successor stopped once it had received that answer over a span of 2 s.

**Fix.** The leader still refuses the registration while it hears the registered process. It sends `StoreInUse` only if it still hears it 5 s after the newcomer appeared.

**A wrong guess.** The first attempt never sent `StoreInUse` to the registered address, in the belief that such a frame could only reach the original. It does reach the clone,
through the clone's own connection, and the script of H7 showed that the clone no longer exited.

**Test.** The plan `restarted_server_outlasts_heartbeats_of_its_predecessor`, which failed for 2 of 300 latency seeds, including its own.

**Cost.** A clone with its original's addresses exits 5 s later.
