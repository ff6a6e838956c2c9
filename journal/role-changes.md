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

A swap that is proposed as the last manager dies keeps its partition down until a manager returns. Requiring a fresh answer from the
manager before each proposal would shrink the window from 350 ms to one round trip, but cannot close it. It is not built.

## Routes after a planned change

In the simulated `frozen-backup` scenario, reads paused for 137 ms. A server had given a primary away and then froze. Its clients
depended on its redirects, because the servers to which they subscribe learn of a planned change only with their next heartbeat.

A sweep of the map after every change fixes that, but costs the manager a frame per server and change. The former primary now sends
the new routes to its own native clients (`departures.rs`). That involves only the clients that could be misdirected, and replaces a
call and its redirect with one frame. The longest read outage in that scenario is now 2.2 ms (simulated, 300 servers, 20 trials).
