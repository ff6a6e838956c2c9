# Which long waits safety needs

Five known outages can exceed 10 s. A model examined each by reading the code. The arguments are not machine-checked, and each names the assumption to attack. None of these waits was changed.

| Outage | Does safety need it? |
|---|---|
| Without managers, a new learner fails | Yes |
| Without managers, a member restarts | With today's evidence, yes. A new protocol could remove it for a restart on the same machine |
| A second member leaves while most servers are down | Yes, or a more frequent wait instead |
| A server that stalls repeatedly is readmitted late | The outage, yes. The delay that exposes it, no |
| A restart sends the whole map; large writes restart a repair | No. These are limits of bandwidth and memory |

## A proposed learner fails without managers

The primary P has proposed the learner L, and hears from neither L nor a manager. In one run they have all crashed. In another, the proposal has committed, and only P and its backup are cut off. L is then a
verified member, takes over, and admits a spare. P sees the same in both runs, so a write that it commits without L is lost in the second.

*Assumption:* one verified member may take over alone. If a takeover needed a second member, P could continue, but the loss of two members would always need an operator. A lease on the proposal
would need synchronized clocks, or a second round that has the same uncertainty. A restart of L is the next case.

## A member restarts without managers

P hears an unregistered process B' that has the store id of its backup B. It can commit without B, or count B' instead.

- **Without B.** B may be running and cut off from P, as are the managers, while B' was started from a copy of its disk. B takes over without P's later writes.
- **With B' as B.** The same run loses the same writes, because they are on the copy. Even if B has really stopped, two restarted members may be reporting their logs to managers that P cannot reach.
  That recovery relies on a restart ending P's commits, and would lose the writes that follow the reports.

*Assumption:* a directory can be copied, and nothing proves to P that B has stopped. This is the weakest of the arguments. B' could prove it with the kernel's boot id and the lock on the same file, unless the
machine has rebooted. It would also have to catch up as a learner first, stop acknowledging before it reports any position, and honor B's leases. That is a second kind of member in the commit rule and in
recovery, for an outage that needs the loss of the managers' majority too. It was not built.

## A second member leaves while most servers are down

A partition has the members A, B and C. B and C fall silent, and A replaces both with D and acknowledges a write. Fewer than half of the servers have stored any of these changes, because the others are silent too. All managers
then return with earlier disks. The silent servers were only cut off, and now reach them, while A and its minority do not. The managers have reports from more than half of the servers, and two witnesses, B and C.
None contradicts them, so they recover the partition without the write. They see exactly what they would after a plain power loss in which A and that minority have died, and must recover then.

So the servers that store a second departure must intersect those that restarted managers wait for. Any pair of quorums will do:

| A second departure waits for | Restarted managers wait for | Outage |
|---|---|---|
| Half of the servers (today) | More than half, and two members | Most servers are down |
| Only the remaining member | Every member | Each power loss after which one server stays dead |
| A third of the servers | More than two thirds | Each power loss after which one of three zones stays down |

*Assumption:* the rollback of all managers must be survived. Without that promise, neither wait is needed.

## A server that stalls repeatedly

An evicted server may lack acknowledged writes, so it cannot take over when both members are lost. Its log being current proves nothing: in another run, the members have committed one more write that never reached it.

Only the exposure is a choice. From the third failure, the readmission waits 1 to 16 s, because each stall of a member delays every write for a failure timeout. A shorter delay trades that certain cost for
the rare loss of two more servers within it. The managers cannot replace the server sooner either, since a copy usually takes longer than the delay.

## The whole map, and repairs that start again

Neither is a wait for safety.

A restarted server already receives only the changes since its stored map. But a restart of all servers changes every store record and every configuration, so those are as large as the map.
[The alternatives](map-distribution.md) need servers that follow only a part of the map.

A primary keeps the entries for a learner in memory. Pacing delays a write by at most 2 s, so writes that the learner cannot receive in that time exceed any bound. The primary can then stop those writes, exceed
`--memory`, or start the copy again, and it does the last. Sending the entries from disk would move the bound, but no repair ends while the writes are faster than the learner's link.

## Attempt to refute

A reviewer (a model) refuted no argument, by reading. It found the one on a member's restart without managers too broad for a single graceful restart: the member could tell its primary before its exit that it will never take over,
and any recovery from two logs then includes a member that has all writes.

A second model refuted that. After the announcement of B, the primary commits on itself and C alone, while the managers still list three members. If B restarts, and C returns with an old disk, their two logs recover the partition
without those writes, although only one disk is old. So B would also have to store that it is no witness, which releases without that record ignore, and the commit rule would need a second kind of member. That is neither small
nor provable in passing, and was not built.
