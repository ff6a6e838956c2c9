# Gray failures and congested networks

**Problem.** Every detector looked for silence or for one late entry. A node that was slow or lossy passed them all, and a
network that stalled everywhere tripped them all. Six swarm plans missed the 10 s deadline, and the real 300-server fleet had 37
evictions per second, false failovers, and outages of 2.6 s with no fault. Figures are simulated unless marked.

## Disks: one rule for probing

Three places forced a log write to expose a stalled disk: an overdue load, an overdue checkpoint and an overdue piece of a copy.
The first guess was "an overdue job makes the server unfit". It cannot work, because no timeout fits both a point read and a
checkpoint. Only a log write has a fixed cost, so the rule became: while any job has been pending for 50 ms, an idle log writes a
probe every 100 ms.

That alone would not fix the two plans with a disk at 300 ms per operation. The slow-disk detector needed three log writes within
one second, on the slow server *and* on its peers. The slow disk could not finish three, and the peers were idle because the slow
primary sent them nothing. Now a period lasts until it has three samples, a slow sample starts probes, peers keep advertising
their last value, and the verdict stands until a fast write refutes it.

A probe on every idle log, unconditionally, was rejected: it would make an idle server sync and checkpoint for ever.

## Links: who is the bad end?

Counting lost frames was rejected. TCP turns loss into delay, so it would have worked only in the simulator. A link is *bad* in a
second in which an answer was overdue for 150 ms. Both ends see the same bad link, so the end is identified by its other links. A server
is *degraded* after two seconds in which three quarters of its links were bad, counting the manager's, if most peers report good
links of their own. It is then unfit, and asks its backups to stop granting leases, since its own handover may not get through.

| Wrong guess | Correction |
|---|---|
| A peer that has sent no complaint has good links | A backup with a silent primary and a lossy manager declared itself degraded. Only a peer that is heard testifies |
| Under uniform loss every peer reports bad links | A server whose links had just changed had no history, and testified against the others. A peer now also needs a good link to the manager. With 60% loss everywhere, nobody is degraded |

### A link that is only slow

The swarm had no lasting delay, so one was added: 20 to 2,000 ms each way on one machine. 4 of 8,000 seeds failed. The slow server
measured a high level, and its own slack then hid its overdue answers. A link is now also bad if even its *shortest* round trip in
a second exceeds 100 ms (`recovered_primary_on_a_slow_link`). A queue at a hot machine rarely stands for two whole seconds, so it
should still be waited out; that is not measured. A backup whose round trip exceeded the longest lease sent frames regularly, so it was not
silent, and no write was accepted without its lease, so it was not late. It is now a suspect (`backup_beyond_the_longest_lease`).

## The manager leader

A server sends each message to the leader, and to all managers when the leader is late. A follower that receives 25% *more*
messages than the leader therefore proves loss at the leader, while a slow leader never triggers it.

| Change, cumulative | Failures of `lossy_manager_leader_delays_recovery` |
|---|---|
| Disks and links only | 3 of 500 |
| Transfer the leadership | 9 of 1,500. The transfer itself needs several messages to get through |
| Step down if a transfer has failed | 0 of 1,000, later 1 of 400: the lossy manager has the longest log, and won the next election |
| Abstain for six election timeouts | 0 of 2,000 |

## Timeouts that follow the network

*Slack* is added to a pair's lease, grace period, silence timeout and eviction timeout, and a sixth of it to the beacon interval.
It is the largest of these, and at most 450 ms:

- Six times the server's *level*: the median over its links of the longest round trip in a second, taking the second highest of
  four seconds. It fades in between levels of 15 and 30 ms.
- Twice the pair's latest round trip beyond 25 ms. This keeps the lease of a primary behind a long queue, the probable cause
  of the 2.6 s outages. Declaring that primary unfit would only have moved its hot partition, and the queue, to the next machine.
  It does not extend the timeout for a late entry, since a backup on a slow link delays every write.
- 150 ms if both servers are idle, which halves their beacons.

The `congested` profile stalls each endpoint for Pareto-distributed periods. Its reads have a p50 and p99 of 5.5 and 55 ms, like
the real fleet's round trips, but its far tail is heavier: per server, it has nine times the evictions. Two seeds each:

    rushkv sim --scenario endurance --size small --hardware congested --servers 60 --partitions 410 --rate 60000 --duration 40

| Slack | Evictions | Failovers | Role swaps |
|---|---|---|---|
| None | 2,574 and 2,629 | 22 and 50 | 321 and 390 |
| 5 × level − 25 ms | 170 and 242 | 8 and 11 | 30 and 30 |
| 7 × (level − 15 ms), the lower of both ends | 229 and 400 | 0 and 7 | 44 and 79 |
| 6 × level, faded in, the lower of both ends | 150 and 175 | 6 and 0 | 21 and 16 |

The second row was wrong on real processes (measured, 12 servers on one machine). A busy host has a level of 7 to 14 ms, which
added 10 to 45 ms to each eviction. Worse, a server that had been frozen twice took its own pauses for round trips, tolerated a
frozen backup for 480 ms, and so outlived that backup's 150 ms lease: reads paused for 345 ms. A round trip that spans a local
pause is now ignored, and a peer is tolerated only as long as its own grant lasts.

In a real rolling restart of 30 servers (measured), seven live servers were failed over 1 to 4 s after their own start. A new
process has no level yet, and since a pair uses the lower slack of its ends, it cancelled that of its peers too. For its first
four seconds it now adopts the peer's. Those machines were also short of CPU, and the fix was not measured alone.

The price is that a real failure on a congested network takes longer: a failover waits 200 ms plus 11/9 of the slack. A longer stall
of a machine is also waited out instead of evicted, so the longest outage without a fault did not fall in this profile
(265 to 385 ms, against 280 ms).

### Safety

No measurement enters the safety argument. A frame grants a lease of `lease_period + slack_ms` from the echoed send time, and the
granter fixes that slack when it receives the frame that it will echo. At that moment it moves the start of its grace period to
at least 11/9 of the slack in the future, and never back, so a later, shorter grant cannot cut an earlier one short. The grace
period is at least 11/9 of the lease period, so the sum keeps the ratio that clock rates within 10% need. The planted bug
`grace_period_ignores_slack` removes this step.

A restarted server does not know what it granted, and its disk may be old, so it assumes the maximum. It reports log positions
after 750 ms instead of 200, which delays the recovery of a partition whose members all restarted by that much.

Being unfit or refusing leases only removes members through ordinary proposals. Recovery from two restarted members is safe
whether or not the manager is right that the third does not work, because their restarts ended its lease and its commits. A Raft
leader may step down or abstain at any time.

## What the next seeds found

The swarm again draws two separated members together with a lossy or slow third server. The next 82,000 seeds, on several builds, found these.

| Plan | Cause | Fix |
|---|---|---|
| `learner_with_a_full_log_stays_fit` | The only reachable target had a full disk. Its log could not write an empty batch, which no detector watched, so no checkpoint ever ran to report the lack of space | A log without space makes the server unfit. Independently, a stalled partition gets a fourth target after another 2 s, whatever is wrong with the third |
| `backup_with_a_lost_proposal_withholds_its_lease` | A backup proposed itself and lost the managers 10 µs later. It kept beaconing, but granted no lease. The primary accepted no write without a lease, so no entry was ever late | A backup that has not confirmed its current lease generation counts as lacking every entry |
| `draining_holder_is_the_only_second_member` | The other targets were in quarantine and full, and the only second copy was on a draining server | The planner uses a draining holder as the last urgent target |
| `stale_wall_offsets_after_a_freeze` | **A wrong answer:** `PTTL` was 123 ms for a key that had expired. A primary whose monotonic clock ran 10% fast was frozen for 3 s. Its peers' wall clock samples are offsets from that clock, and they did not age while it was frozen, so it dated a write 300 ms ahead | A pause discards all samples. The primary needs a new lease before it serves, and the same frames bring new samples |
| `quarantined_server_is_the_second_witness` | The documented case in which a damaged store needs an operator arose after the availability check | The simulated operator takes the documented step |
| Seed 506557 | The 288 final reads needed 12 s to pass through a 64-byte socket buffer | They go in batches of 64, each with the 10 s deadline |

The second is once more a detector that watches only the work that the failure prevents.

Seeds 9,000,000 to 9,099,999 ran next: 65,000 before the following fixes, with eight missed deadlines or refused reads, and 35,000
after them, with one run that exceeded its wall time (9082278; see [the checker](history-checker.md#a-premature-expiry)). None had a wrong answer or a lost write.

| Plan | Seeds | Cause | Fix |
|---|---|---|---|
| `slow_disk_with_a_single_peer` | 3 | A primary with a disk at 300 to 700 ms could reach one peer, and the verdict needed two | From 100 ms, one faster peer suffices |
| `client_sheds_after_an_outage` | 3 | The last replies of an outage made the mean latency late, and the client shed a burst for an idle server | The latest reply must be late too |
| `unfit_primary_copies_over_a_slow_link` | 1 | The manager delayed the failover of a degraded primary, because its copy advanced | Only a fit primary is protected |
| `lossy_member_with_a_slow_manager_leader` | 1 | With a slow manager leader, every peer counts as impaired, so nobody testifies against the lossy member | A slow manager no longer counts against a server that has a fast round trip to any peer; see below |

### A slow manager is no evidence

The manager's link counts toward impairment in order to recognize a network that is bad everywhere. A leader with a round trip of
108 ms made that link bad on every server, by two rules at once: its shortest round trip exceeded 100 ms, and each heartbeat was
overdue for the part of its round trip beyond one beacon interval. The lossy member therefore never became degraded. Its occasional
frames also kept ending the manager's stall detection, so in the traced run another target came only after 9.7 s.

A heartbeat is now overdue only beyond the shortest round trip of the previous second, so that rule measures loss alone. A slow
round trip to the manager counts only if no peer has a fast one. Even a lossy peer supplies that, since its surviving frames are fast.

| Option | Failures of the plan |
|---|---|
| None | 17 of 100; 24 of 100 on the commit before the fix |
| Accept a good link to another peer as testimony | 9 of 100. The separated members have no such link |
| Require two serving reports to end a stall | 9 of 100 |
| A slow leader steps down | Not built. It was our first guess, but cannot help if all managers are distant |
| **Separate the manager's delay from loss** | 0 of 400. Also 0 of 1,400 with delays of 25 to 150 ms each way and losses of 60 to 90% |

## A primary beyond the longest lease, with a slow manager

Two of 4,000 fresh seeds delayed a primary's link by 336 or 439 ms each way, and the manager leader's by less. No lease covers that round trip.
The primary should leave, but each backup had only two links, both slow, and reported itself as impaired, so the primary was no outlier.
The shrunk plans failed in 6 and 5 of 40 runs. A server is now also degraded if all its round trips exceed the longest lease, since it cannot
serve wherever the fault is. Both plans then passed 150 runs.

## Three outages of partitions with two members

114,000 seeds had passed when a reshuffle made 4 of the next 48,000 miss the 10 s deadline. Three of the shrunk plans also failed at
3fe2f00, so a clean swarm of that size does not show that the rare cases are gone. Failures are per 100 latency seeds before the fix; after
it, each plan passed 200.

| Plan | Failures | Cause | Fix |
|---|---|---|---|
| `slow_primary_with_one_backup` (two seeds) | 66, 42 | With round trips of 2.8 s, frames still arrive regularly, so the backup saw no silence. The primary needed 6 s to find its own link degraded, and that news needed another 1.4 s | The backup refuses leases once the round trip exceeds its own to the manager by 1.5 times the longest lease. Without the subtraction, a slow backup would replace a healthy primary |
| `slow_copy_prevents_another_target` | 46 | The only learner lost 47% of its frames. Each byte that it received restarted the 2 s after which the manager adds a target | Only 1 MiB per report counts. Ignoring progress altogether would start a competing copy during every urgent repair of a large partition |
| `unfit_server_is_the_second_witness` | 1 | Both members restarted, one with a slow disk. The manager ignored the log of an unfit server, and one log proves nothing | Unfit servers count after 2 s, if the partition would otherwise wait. Among equal logs a fit server wins |

With these fixes, the 100,000 seeds from 40,000,000 passed. After the next change of timing (slower retries to a slow manager leader), the 100,000
from 50,000,000 had two outages, `only_draining_servers_can_repair` and `last_verified_member_on_a_slow_link`. The first fails 4 of 60 latency seeds with and without that change. The second fails 2 of 60
with it and none without, so the change may contribute.

## Those two outages

**Draining servers** (25 of 500 latency seeds before, none after). There were three defects, and each now has its own test.

- Three of four servers were draining, which `drain` must refuse. Each request was decided in a job on a view that lacked the others.
  Checking again when the command is applied would change how a stored Raft log replays. Dropping the outdated decision would admit
  one drain per retransmission, every 200 ms. The leader therefore repeats the decision as soon as the other command is applied.
- An urgent repair used a draining server only if it still had the data.
- A server kept forwarding the request of a closed connection for 15 s. In the plan itself the connections stay open, so `drain` and
  its cancellation are concurrent and either order is valid.

**The slow member** (3 of 500, then none). The slower retries were the wrong suspect. The server had found its link degraded, but then
both its peers restarted, and a period without peers lowered its score. It was appointed as a fit server, and needed 3 s to find the
fault again. The first fix let a manager round trip beyond the longest lease count alone. A slow manager leader then made every server
without peers unfit (seed 61087761). That link now keeps a verdict, and a peer must confirm a new one.

## Searching below the deadline

One seed in 50,000 missed the deadline, so each clean run of 100,000 seeds said little, and each failure cost minutes to find.

| Method | Result |
|---|---|
| A generator whose lasting outage starts right after a burst (`outage-swarm`) | No failure in 60,000 seeds; 5 of 120,000 took over 7 s. It was expected to raise the rate a hundredfold and did not. It is kept because a seed costs half as much |
| A private build with a deadline of 6 or 6.5 s | 18 of 120,000 and 9 of 150,000 seeds, with a few recurring causes |
| Each of those plans with 300 to 3,000 latency seeds, at the real deadline | Four plans missed it, in 0.2 to 3% of their runs |

Each row below compares the builds just before and after its change.

| Cause | Change | Before | After |
|---|---|---|---|
| Backups waited three more grace periods after the primary had reported a degraded link, and that primary still evicted healthy backups | They refuse at once, and it evicts nobody | 200, 116, 35 and 6 of 200 over 5 s (four plans) | 13, 0, 0, 0 |
| With an eviction timeout of 400 ms, a saturated primary tolerated log writes of 3.2 s | At most 1 s. The defaults give 960 ms and are unchanged | 104 of 200 over 5 s | 0 |
| At 69% loss, a busy link had an overdue answer for only 3 to 250 ms per second, while the heartbeats were overdue for 550 to 1,000 ms. Detection took 10 s or more (`lossy_primary_with_busy_links`) | Heartbeats that are overdue for 500 ms make a period bad, if any peer is late and most peers report no impairment | 29 and 21 of 1,000 over 10 s (two plans) | 0 and 2 |
| After its appointment, a server with round trips of 2.8 s needed two periods of answers from its new peers (`slow_server_without_peers_is_appointed`) | The manager's link raises the score to one below the threshold | 2 of 1,000 | 0 |
| One report of service, between two lost leases, restarted the manager's 2 s (`brief_service_resets_the_stall_timeout`) | A relapse within 4 s continues the outage. Time in service does not count, or three unrelated failovers would start a copy | 6 and 3 of 1,500 (two plans) | 2 and 0 |
| A lossy server that had just restarted lost its score in each period without a late peer (`lossy_server_returns_between_separated_members`) | Lost heartbeats also hold the score one below the threshold | 4 of 3,000 | 0 |

Lost heartbeats alone were rejected as a verdict. If a network split cuts a third of the servers off from the managers only, their
partitions serve today, and would stop wherever two members left.

A review found the price of the weaker rule that was chosen: with 2% loss everywhere, some peer is always late, so a server that is only cut
off from the managers leaves too. With three of nine servers cut off, that doubled the copies, and did not add refused requests.

A manager leader with round trips of 650 ms kept its role. That was first left alone, since 1,000 runs met the deadline. The next
250,000 seeds of `outage-swarm` had a plan that missed it in 41 of 1,000: each change of targets raised the epoch, and voided a failover
that was still on its way, five times in a row (`planned_moves_overtake_proposals_to_a_slow_leader`). Accepting a proposal across changes
of targets would weaken the compare-and-swap. Stepping down above a fixed round trip would leave no leader where the followers are the slow
ones. Each manager now announces its round trip to a majority, and a leader yields to one that is faster by 100 ms. A first version also
required that manager to hear as many messages from servers, and still missed in 12 of 1,000, because servers send a follower nothing while
the leader's answers keep arriving. Without that condition, 2,000 runs passed.

One cause of 6 to 8 s remains, and missed the deadline in none of its runs. A partition with two separated members and a third that is down gets its fourth target after up to
3.5 s, not 2 s, because reports are a second apart. Starting that timeout at the appointment would also start needless copies
earlier after a restart of a starved fleet.
