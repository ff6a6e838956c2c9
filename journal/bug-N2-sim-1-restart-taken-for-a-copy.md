# N2-sim-1: a restarted server stopped as a copy of itself

**Found by** swarm seed 411502890, one of about 200,000 fresh seeds. It is a side effect of the fix of H7.

**Cause.** The network duplicated and delayed a heartbeat of the stopped process, so the leader heard it after the successor had appeared at the same address. It answered `StoreInUse`,
and the successor stopped once it had received that answer over a span of 2 s.

**Fix.** The leader still refuses the registration while it hears the registered process, but never sends `StoreInUse` to the registered address. That reply could not stop a real clone,
because frames for that address reach the original.

**Test.** The plan `restarted_server_outlasts_heartbeats_of_its_predecessor`.

**Cost.** None is known.
