# The recorded losses: what can be fixed

**Found by** a tester (a model), who read the fault model and the known issues, and judged some cases fixable. Two old disks and the lost full copy were reproduced.
The arguments are reasoned, and follow the rule of [the earlier review](../fault-model-review.md): two runs that need different replies look alike, and the only safe reply stops an ordinary run for good.

## Shown to be impossible

| Case | The ordinary run | The faulty run that looks the same | What was tried |
|---|---|---|---|
| Two old disks while the third member is down | All machines lose power at T, and one server stays down. The partition must serve again | The managers lose power at T, and two disks are copied. The members acknowledge a write, as they must without managers, and lose power. The copies return | A refusal while the commit floor may be old: both runs have the same floor. A counter of starts: the copies are from the same incarnation. A version from clients: none need survive, and stock clients send none. Waiting for the third stops the ordinary run, so it cannot be the default |
| Managers that are rolled back with most servers, or with a member whose peer is down | The same power loss, with those other servers still down | Every running node has its disk of T | The same. A client that has seen a later epoch could detect some cases, but the others would stay |
| A forced recovery beside members that are only cut off | The managers are down, and the partition must serve. To the managers: the servers are lost | Each side sees one of those runs | A lease from the managers ends service without managers. An operator's removal is the only evidence, and is required. `writes_of_removed_servers_that_were_only_cut_off_are_kept` now shows that the later writes can be exported |
| All wall clocks jump and stay, start wrong alike, or stop | A hypervisor pauses all machines, and the time daemons then step the clocks; or a long shutdown; or no pause. Keys must expire | The same readings of every clock, `CLOCK_BOOTTIME` included | An operator's confirmation above a threshold refuses short TTLs after each such pause. A restart of all nodes also erases the evidence of a jump |
| `import --ignore-unreachable-replicas` misses a promotion | A replica of the source is dead | It is cut off, and was promoted | The default refuses. Only the operator can tell |

## A trade-off: the only full copy beside a log replica is lost

This was first listed above. A reviewing tester (a model) objected that it has no ordinary run, so the argument does not apply. The earlier data has lost every disk of the configuration that
acknowledged it, and nothing can save it. The loss of the later writes could be avoided by holding them until the copy ends, at the cost of an outage of that length. Instead they are acknowledged,
stay on the log replica, and are kept for an export.

## Fixed

[An import counted as a replica of its source](0.4.0-D18-import-counts-as-replica.md).

## Open: clusters that have never been finalized since 0.3.0

At feature version 0, a rollback of disks is not detected, and abandoned replicas are not kept. This is not impossible, but conflicts with the return to 0.3.0.

| Attempt | Result |
|---|---|
| Stop a primary whose digest no two members confirm | Built. `differing_primary_stops_serving_before_the_first_finalization` tests it. A change of primary ends the refusal, and a differing backup still serves reads |
| Also replace that member | Rejected. Its data cannot be kept at that version, and may be the correct one |
| Keep the evidence in files that 0.3.0 ignores | [Rejected before](../history-identities.md#detection-before-the-finalization), and the reasons hold: it needs Raft commands |
| Activate version 1 without an operator, since 0.4.0 supports it | Rejected. A node cannot tell whether its operator still relies on the return to 0.3.0, and the activation can start copies of 60% of the replicas |

A cluster that 0.4.0 has created or finalized has these protections throughout its upgrade to 0.5.0.
