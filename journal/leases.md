# The fence rule and short leases

**Problem.** At e7d3e26 a frozen primary cost 220 to 300 ms (measured), most of it a lease that every pair of servers renewed all
the time. A backup that wanted to take over first stopped granting, so a takeover that the managers never decided left a healthy
partition without service. A withdrawal protocol undid that, and had needed its own review (withdrawal-review.md). The lease rule
was spread over six files, and the renewals alone overloaded 300 idle servers on 10 machines.

## Who waits for the lease

| Option | Why not, or why |
|---|---|
| The candidate stops granting, waits, and then proposes (e7d3e26) | The wait and the managers' round trip add up. A proposal is not free, so it must be withdrawable |
| Lease generations, confirmed for each partition | A message per partition and pair at each change, and a second kind of epoch |
| **The new primary waits after the decision** (chosen) | A proposal changes nothing, so anybody may propose at any time, and no timeout can affect safety |

A lease belongs to a pair of servers, which share many partitions, so a backup cannot stop granting because of one of them.
It attaches a map revision instead: a grant counts only for a holder whose map is at least that new. A holder with that map knows
that it has lost the partition. The same number in the other direction is the acknowledgement that ends the fence early, so a
planned handover waits for one frame and not for the lease.

## What a lease covers

A read is valid if the lease held at any time between its arrival and its reply. Comparing the lease with the *arrival* time has two
effects. A read that waits for a renewal needs no lease afterwards, so a length of zero works and needs no clock. And a long job
needs no second check.

| Option | Why not |
|---|---|
| A lease from one backup only | The fence would have to know which backup granted it, and a failover to the other one would wait for both |
| The managers confirm reads while a backup is silent | Not built. The eviction, after 24 ms, precedes the end of the 40 ms lease, so reads wait 4.5 ms (simulated) without it |
| Timestamps from clients as evidence of a stopped clock | Not built. Stock clients send none. The wall clock and peers' clocks are used |

## What the swarm found

The first 1,000 seeds passed. Then 7 of 8,000 `swarm` and 3 of 6,000 `outage-swarm` seeds failed. Those about leases:

| Seed | Failure | Rule that changed |
|---|---|---|
| 2290 | With length zero, held reads were compared with the time of their retry, and starved | A request keeps its arrival time |
| 34062 | With length zero, a round trip of 208 ms and the simulator's hold timeout of 200 ms, no read could complete | None. The product's hold timeout is fixed at 4 s, and plans with length zero now draw 500 ms instead of 200. At first they always had 4 s, which few faults exceed |
| 222 | The fragments of a large reply asked for a lease at the current time | The same |
| 710802 | The read oracle reported a dual primary. The successor was frozen for 231 ms inside the turn of its first commit, and the oracle dated that commit at the start of the turn | None. The oracle excuses a turn that starts before the end of the successor's. Its first replacement also excused the turn after the former primary's own freeze, and caught `arrival_time_precedes_the_request` in 24 of 1,000 seeds instead of 30 |
| Not recorded | A blocked client that became ready was covered by its old arrival time | It counts from the time at which it became ready |
| Not recorded | A new primary served before any peer had voted on its wall clock, because idle pairs are silent | The first service waits for a frame |

## Gains

Simulated, 12 servers: a frozen primary costs 48 ms, and a frozen backup 35 ms for writes and 4.5 ms for reads. The fence, the short
lease and the detectors of failure-detection.md landed in one commit, so **their gains were not measured separately**. The sweep in
outage-measurements.md separates the lease length from the timeout.
