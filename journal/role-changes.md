# The cost of changing a primary

**Problem.** A role swap, a drain or a rolling restart should add at most 10 ms to any request. The longest requests took 92, 60
and 54 ms. A primary that froze at 595,000 ops/s caused an outage of 982 ms.

Figures are measured with `benchmarks/outages.py` at 100,000 ops/s on an otherwise idle 32-core virtual machine, unless they say
otherwise. Runs have 3 to 8 trials, so only large differences mean anything.

## Where the time went

The longest request of a trial does not name its cause, so we first logged every turn and foreground job over 3 ms with its time on
a core and in a run queue (`rushkv-runtime/src/delays.rs`), and joined that with the client's trace (`explain_delays.py`).

We had suspected the manager's commit, the replay, the number of simultaneous swaps and the client's redirect. Over 907 swaps, the
appointment came 1.8 ms after the proposal (p99 3.7) and the reconciliation after 3.3 ms (p99 6.4). The redirect runs in parallel
with the reconciliation. So the protocol fits the target, and we left it alone. The long requests had four other causes.

| Signature | Cause | Change |
|---|---|---|
| A turn of 9 to 14 ms on a core, only on a server that had lost its primaries; 18 to 35 ms with twice the data per server | `perf` showed `mi_page_thread_collect_to_local` alone. A job had freed the old caches, and mimalloc returned those blocks to the event loop in one call | The event loop frees 256 objects per turn (`garbage.rs`) |
| Turns of 30 to 57 ms neither on a core nor in a run queue, on several servers at once, after a restart or a join | The kernel doubles a descriptor table at 64, 128, ... descriptors, and in a threaded process waits for an RCU grace period. A loop of `dup` calls reproduced it: 24 and 36 ms | The table is grown to 65,536 entries at start-up |
| Loads blocked for 30 to 170 ms without using a core | RocksDB's table writer evicts its file from the page cache, so a new primary read recent data from the device | Tables stay cached (`table_writer.rs`) |
| All log writes of all servers take 20 to 36 ms at once | Deleting a table discards its blocks, which stalls the shared disk | Tables are truncated in steps (`reclaim.rs`) |

The first two also caused evictions. The first one grows with the cache, so it would have been far worse with production sizes.
We had taken the first signature for huge page faults, although servers with 1 GiB have no huge pages, and the second for pauses of
the virtual machine.

## Preparing the successor

The standby cache of this section has since been replaced by [the backup's cache](backup-reads.md#the-cache).

At 595,000 ops/s, the swaps that followed a failover did more harm than the failover: the balancer sent 8 primaries per round to a
server with an empty cache, and requests took 1 to 3.7 s. A primary now sends its successor the keys that it has cached, at most
4,096, and keeps serving until the successor has replayed its log and loaded them (`succession.rs`, `standby.rs`). The successor does
one partition at a time at background priority, so a busy server takes over more slowly. The first backup of a silent primary replays
during the second half of the grace period.

| Option | Why not |
|---|---|
| Only replay in advance | It removes up to a few milliseconds for a hot partition, but no miss |
| Scan the partition instead of sending keys | It finds the hot keys only if the partition is tiny |
| Load recently written collections before a failover | The spare processor time of 100 ms covers few of the keys that the backlog needs. Estimated, not built |
| Keep a cache on the first backup | It is the only cure for the misses after a failover, but doubles the cache memory and applies every write twice. Not built |

With 4,096 keys, a partition of 1.5 GB still starts almost cold. A server then has few primaries, which move one at a time.

The preparation, the incremental freeing and the two changes to tables were first measured together, so none has a figure of its own.
The turns of 9 to 35 ms no longer appeared. What remained in role swaps were turns that waited 7 to 11 ms in a run queue while other
cores were idle, which also happens without a fault.

## Result

With all changes, on 24 cores, the worst of 20 trials took 15 ms for role swaps and 30 ms for a restart, and the worst of 10 drains
19 ms. The worst of 20 periods without a fault took 22 ms. The first figures of this entry were taken on 12 cores of a busier
machine, so the difference is not all ours: before the preparation and the incremental freeing, five trials of role swaps on 12
idle cores took 11 to 17 ms.

Failover under high load is not solved. At 595,000 ops/s the first trial took 373 ms, and at 700,000 four trials took 403 to 1,898 ms.
Replaying in advance made no visible difference there, because the cost is the misses on three worker cores.

## Managers that fail during a change

A swap that was proposed as the last manager died kept its partition down until a manager returned: 13,803 failed requests in one
`managers-down` trial. The same held for a handover after a short disk stall, and for a backup that had proposed itself during a short
freeze. In each case the lease ends before the proposal, and nobody can learn the outcome.

| Option | Verdict |
|---|---|
| Require a fresh answer from a manager before each proposal | It shrinks the window from 350 ms to one round trip, but cannot close it |
| The primary serves during every proposal, and every successor waits for its acknowledgement or the end of its lease | It would save the 1.8 ms of the manager's commit. But every swap would discard and redirect writes in flight, and every handover would depend on one more answer from an unfit server. Not built |
| **The same wait, but only after a withdrawal that all backups have confirmed** (`withdrawal.rs`) | Chosen. An ordinary change runs as before |

Four points came from reasoning about the design, and each has a script or a planted bug that fails without it:

- **Every backup must confirm**, not only the successor or the proposer. That one may never learn of its appointment, and keep
  granting its lease while the third member takes over from it. Our first design let a backup withdraw its failover by itself.
- **A fence must start a new lease generation.** Leases belong to pairs, so the beacons for other partitions would renew it for ever.
- **A fence must also delay admissions**, since a new member has no fence and could take over.
- **Withdrawal alone leaves a window.** A leader that dies between two sends leaves members at different epochs, which ignore each
  other. Servers without a manager therefore relay the map (`map_relay.rs`). They announce a revision and fetch from one peer, since a
  delta from every peer would add to the overload of a fleet whose manager is only slow.

The simulator had required that no read follows the appointment of a successor. After a withdrawal that is no longer the rule, so
for those epochs it requires that no read follows the successor's first commit. The check that two leases never overlap is unchanged.
Of 5,000 seeds, 207 withdrew a swap or handover, 132 withdrew a failover, and 212 had a fence.

Measured with `outages.py managers-down-in-swaps` on 16 cores of a busy machine. The builds ran one after the other, not alternately.

| Managers down for | Before: longest request | After |
|---|---|---|
| 6 s | 7.2 s in each of 3 trials | 104 to 215 ms in 8 trials, median 110 |
| 20 s, 1 trial | 15 s, which is the client's timeout; 15,840 failed | 112 ms |
| 60 s, 1 trial | Not run | 101 ms |

No request failed after the change. The three trials over 150 ms were not traced. A fence may have run out there, since a server
reconnects to a restarted manager after up to 160 ms.

Two cases still wait for a manager, and in neither are all members healthy. A learner that fails while its admission is open may
already be a member, so no commit can omit it. A primary that stays unfit keeps its handover open, since a withdrawal would end the
retransmissions that a lossy link needs.

## Routes after a planned change

In the simulated `frozen-backup` scenario, reads paused for 137 ms. A server had given a primary away and then froze. Its clients
depended on its redirects, because the servers to which they subscribe learn of a planned change only with their next heartbeat.

A sweep of the map after every change fixes that, but costs the manager a frame per server and change. The former primary now sends
the new routes to its own native clients (`departures.rs`). That involves only the clients that could be misdirected, and replaces a
call and its redirect with one frame. The longest read outage in that scenario is now 2.2 ms (simulated, 300 servers, 20 trials).

## Many swaps at once

The simulated `rebalance` added 14.4 ms, against a limit of 10. The timeline showed two causes.

- Each server in a round of swaps receives the map changes of the whole round. With 64 swaps among 300 servers, that exceeds the 1 MB that the leader
  may send in a burst. An appointment came up to 10 ms after its proposal, and up to 8 ms after the former primary had been demoted.
- In that gap the new primary redirects. The client counted this as a refusal, and allowed one retry per 5 ms. Each call that was denied a retry doubled
  its backoff. The worst partition served again after 10 ms, but its write outage lasted 21 ms.

| Simulated, 651 swaps | Added outage, seeds 1 and 2 | Time until balanced |
|---|---|---|
| 5a95fee | 14.4 ms (seed 1) | 0.8 s |
| The client allows a burst of 64 retries | 8.2 and 7.3 ms | 0.8 s |
| And at most 32 swaps are in progress | 0.7 and 0.1 ms | 1.5 s |

A large rebalancing takes twice as long. `shifting-load --duration 5` still balances within its 10 s, with 151 swaps and a busiest server at 1.05.
A successor that holds requests instead of redirecting them was not built, because it cannot tell when the swap has been proposed.
