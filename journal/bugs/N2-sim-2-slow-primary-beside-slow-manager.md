# N2-sim-2: a slow primary keeps its role while the manager leader is slow

**Found by** outage-swarm seed 412208300, one of about 150,000 fresh seeds. The shrunk plan fails for 192 of 200 latency seeds, and also with `hold_timeout_ms` 4000.

**Timeline.** The cluster has one partition. At 4.0 s, its only backup gets a delay of 266 ms, and the manager leader one of 163 ms. The backup finds the working primary silent,
and its failover commits at 5.7 s, before the primary's proposal to replace it. From 7.6 s on, all servers classify each other as `Healthy`, with a timeout of 480 ms,
so nobody proposes another primary. Each commit takes over 530 ms, and requests queue and time out.

**Cause, from the timeline and from reading.** `update_common_timeout` derives the largest normal latency floor from a server's own links: its linked peers and the manager leader.
A backup of a single partition has two such links, and both are slow here. The primary is therefore not `Slow`, and `choose_failover_delay` returns `None`. All links of the primary are slow too.

**Fix.** While the floor of its primary exceeds `max_failure_timeout`, a backup probes the other backups. The largest normal floor is the lower of two: that of the linked peers
and the manager, and that of the linked and probed servers alone. The second also keeps the successor from readmitting the slow server. An absolute limit would cause endless failovers on a uniformly slow network.

**Cost.** About one probe per second and pair of backups on links above 120 ms. A primary that is that far from two backups that are close to each other now loses its role
wherever the manager leader is; before, it did so only if the leader was close to the backups.

**Tests.** The plan `slow_primary_and_slow_manager` failed 191 of 200 latency seeds, and now passes 400 of 400. `network_that_is_slow_everywhere_causes_no_repeated_failover` checks the opposite case.

**Review** (by a model). The plan of the expected failure is unchanged, and now runs 16 seeds instead of 8. All 16 fail without the fix.
