# Independent audit

`tests/audit` was written from the documents, by a model that wrote none of the product. It shares no code with
`rushkv-check` or `rushkv-chaos`. Unlike `rushkv chaos`, it overlaps faults, and checks the proxy, scans, large objects and
backups.

```sh
RUSHKV=$PWD/target/release/rushkv tests/audit/run --duration 300 --seed 7
```

## Method

Each write appends a unique token to the log of its hash key, and updates a hash, a set, a sorted set and a string in the
same transaction. The final log is the order of the writes, and every reply gives an index in it. So the checker needs
neither a search nor a model of the commands. The cost is a narrow command mix.

Clients use raw sockets and record each attempt: cluster clients with timeouts from 50 ms to 20 s, proxy clients, and one
reader per server that ignores `MOVED`. A second one repeatedly reads the last write that waited for over 40 ms. Servers have 128 MiB and the cluster 64 MiB of values that are read at random.

| Episode | Faults |
|---|---|
| `few`, `many` | Two, or up to all, servers and some managers each get three faults at once: SIGKILL, SIGTERM, freeze, stalled or slow disk, isolation in one or both directions, a cut link. One server and one manager are wiped, rolled back, or get a damaged log |
| `restart-all` | Every node is killed. One server and one manager get a disk fault |
| `wipe-two` | Two servers are wiped, if every partition has a member elsewhere |
| `long`, `no-managers` | One server is faulty, or all managers are dead, for 12 s |
| `drain` | A server drains while another fails |
| `swap` | Three servers in turn start to drain during `admin verify`, and get SIGTERM. Successors prepare their caches |
| `damage-tables` | Every table of a running server is overwritten in places, while another server fails. The audit restarts it twice, as a supervisor does |
| `idle` | The clients pause until the servers exchange no frames, and resume just after a server is isolated |
| `undecided` | The managers' syncs slow down while a server drains or has a short fault. All managers then die for 12 s, which counts as outage time. It needs four servers |
| `copy` | As `wipe-two`. Then, up to four times, any server is killed as soon as a wiped one creates a table |
| `upgrade-one`, `upgrade-rolling`, `upgrade-killed` | One node, each node in turn, or all nodes after a SIGKILL restart into `$RUSHKV_UPGRADE`. The proxy and `admin` stay at `$RUSHKV` |
| `+pipelines` | Eight more proxy clients each pipeline 160 commands on 128 hash keys of one partition, which is sized to exceed the send window |
| `+queue` | Six clients queue large writes in one partition. Two proxy clients send it small requests, and two pipeline long and short requests directly to its primary |
| `+burst` | Four more clients write large objects without a pause, so that faults interrupt fragmented writes and checkpoints fall behind |

The summary of a run lists the servers' event counters, which show the paths that it reached.

## Promises

| Promise | Check |
|---|---|
| P1 Durability | Every acknowledged token is in the final log, at the index of its reply |
| P2 Linearizability | The indexes of reads and writes agree with real time, and each read names the token at its index |
| P3 Order | A key's version grows with the index. A partition's write versions are unique and agree with real time. A pipeline's commands on one hash key take effect in order, through the proxy and on a server, also if only some are long requests |
| P4 Atomicity | All keys of a hash key reflect the same writes, also a 1 MiB value and all 17,000 scores of a sorted set, through `ZUNIONSTORE`, `RENAME` and `ZREMRANGEBYRANK` |
| P5 Availability; serving without managers | Every proxy request succeeds within 10 s. Time in episodes with several faulty nodes does not count |
| Retryable errors | No token that only got `MOVED`, `TRYAGAIN` or `CLUSTERDOWN` is in a log. An undocumented error is a violation. The proxy's test `shed_writes_are_not_applied` checks the same for shed writes |
| Exactly-once | No token appears twice. Any client may repeat an `RKV.ONCE` request, also concurrently, and gets the first reply |
| Expiry | A key expires within 50 ms of its deadline, and never returns, also after a `SCAN` omitted it while its TTL changed |
| Drains; reads under write backpressure | `test_slow_disks.py`: of five concurrent drains of five servers, two succeed. Long reads do not wait for write capacity |
| Old, empty or damaged disks; healing | After each episode: three members everywhere and all managers voting within 90 s, `admin verify` passes, no node exits or panics |
| Scans through the proxy | Each `SCAN` during faults returns all 2,432 constant keys. Afterwards `DBSIZE` equals `KEYS`, and `FLUSHALL` survives a restart of all nodes |
| Backup and restore | A server is killed during each. The restored keys are checked as reads that lasted as long as the backup. A cluster with keys is refused |
| Limits, errors, users | `test_limits.py`, on a server and the proxy: each size at and above its limit, `CROSSSLOT`, `CONFLICT`, `NOAUTH`, roles, key prefixes, file modes |

Tried once, outside the suite, with the documented result: a non-loopback address without credentials; plaintext or a foreign
authority against TLS; a node with foreign credentials; a locked data directory; `admin` without the role; `remove` of a
running server; `init` with another partition count; an altered backup file; a data directory of the previous
format and the reverse, both of which stop the server with both version numbers and mark no damage.

Not checked locally: missing syncs (SIGKILL keeps the page cache), wrong wall clocks, a full disk, `WATCH`, RESP3,
and the native client other than through the proxy.

## The checker can fail

`test_checker.py` alters a correct history in 19 ways, and requires exactly the expected kind of violation for each. In a
real run that rolled back all ten nodes together, which the assumptions exclude, the checker reported 3,916 lost writes,
3,302 linearizability violations, 1,124 order violations and one early expiry.

Three bugs were planted in the product:

| Bug | Result |
|---|---|
| A promotion skips the entries after its standby cache | At least 14 linearizability or durability violations and a panic, in the first `swap` |
| A checkpoint ends between two fragments | A server exits with `a sequence of fragments is malformed`, in the first `many+burst` |
| The grace period ignores the slack | Missed by 9 isolations after short freezes of the other servers, which hardly lengthen the leases: a resumed server echoes only the newest frame. Missed by 8 `idle` episodes, whose window is under 100 ms. One stale read in 5 such episodes once a reader followed the delayed writes |

The audit cannot delay frames, so it reaches the longest leases only when the machine is overloaded.

## Results

Measured on 16 cores shared with other work, at a load average of 50 to 110, with data in memory-backed files. The outage is
the longest proxy request, without the time in which several nodes were faulty. Runs before seed 7 had only `few`, `many`,
`restart-all` and `long`; damaged logs start with seed 8.

| Seed | Servers, managers, partitions | Faults | Attempts | Outage, s | Violations |
|---|---|---|---|---|---|
| 3 | 4, 5, 16 | 154 | 161,674 | 1.16 | 0 |
| 4 | 5, 5, 32 | 43 | 48,401 | 0.53 | 0 |
| 5 | 5, 5, 32 | 167 | 149,101 | 0.87 | 0 |
| 6 | 5, 3, 128 | 109 | 176,781 | 0.91 | 0 |
| 7 | 5, 5, 32 | 51 | 135,463 | 1.15 | 0 |
| 8 | 4, 5, 64 | 266 | 191,240 | 1.17 | 0 |
| 9 | 3, 5, 8 | 150 | 206,741 | 2.12 | 0 |
| 10 | 6, 5, 2,048, beside `bench` at 20,000 ops/s | 44 | 123,734 | 3.52 | 1: `admin verify` timed out |
| 11 | 5, 5, 4 | 248 | 190,497 | 1.18 | 0 |
| 12 | 5, 5, 32 | 263 | 273,964 | 0.92 | 0 |
| 13 | 6, 5, 2,048 | 62 | 187,722 | 0.81 | 1: `admin verify` timed out |
| 14 | 6, 5, 2,048 | 70 | 195,290 | 0.66 | 0 |
| 15 | 5, 3, 32 | 200 | 250,582 | 0.76 | 0 |
| 16 | 5, 5, 32 | 134 | 110,554 | 0.85 | 0 |
| 17 | 4, 3, 256 | 76 | 103,252 | 1.54 | 0 |
| 1, the default run of 45 s | 5, 5, 32 | 46 | 17,700 | 0.44 | 0 |

The first two runs were lost to the launcher: its shell exited while a server was frozen, and the kernel sent SIGHUP to the
orphaned process group.

## The first release candidate

Two new seeds ran once each for 300 s, at the same time, on the commit "List the open availability failures". The data was on
disk, and the load average was 14 to 53. A model that wrote neither the product nor the audit ran them. The 21 tests of
the checker and the limits passed before each.

| Seed | Servers, managers, partitions | Faults | Attempts | Outage, s | Violations |
|---|---|---|---|---|---|
| 101 | 5, 5, 32 | 485 | 418,809 | 0.90 | 0 |
| 102 | 5, 5, 32 | 473 | 401,306 | 1.41 | 0 |

## Large writes, swaps and damaged tables

Measured on several commits, with data in memory-backed files and 15 cores at a load average of 45 to 90. Seed 202 ran on
the disk and on 8 cores that were mostly free. Seeds 201 to 203 had mainly `+burst` episodes. Every violation is a proxy
request of more than 10 s (findings 5 and 6). No reply was wrong.

| Seed | Servers, partitions, options | Duration, s | Faults | Attempts | Outage, s | Violations |
|---|---|---|---|---|---|---|
| 201 | 5, 32, io_uring | 60 | 49 | 126,527 | 4.28 | 0 |
| 202 | 5, 32, io_uring | 240 | 326 | 223,646 | 7.33 | 0 |
| 203 | 4, 4 | 240 | 208 | 74,905 | 13.96 | 8 |
| 203, finding 5 fixed | 4, 4 | 150 | 157 | 53,730 | 6.86 | 0 |
| 203, finding 5 fixed | 4, 4 | 240 | 133 | 76,958 | 14.58 | 17 |
| 204, finding 5 fixed | 5, 32, io_uring and pinned loops | 240 | 215 | 200,309 | 11.96 | 1 |

## The commit "Give a count of violations as a lower bound"

Two new seeds ran once each for 300 s with the default episodes, at the same time as each other and as the 30-minute
`rushkv chaos` run, on 8 cores and the disk. The counts of fragmented writes and standby caches are lower bounds.

| Seed | Options | Faults | Attempts | Fragmented writes | Standby caches used | Outage, s | Violations |
|---|---|---|---|---|---|---|---|
| 301 | Default | 327 | 234,009 | 826 | 818 | 8.30 | 0 |
| 302 | `--io-uring`, `--pin-loops` | 360 | 258,819 | 880 | 767 | 13.33 | 8 requests over 10 s (finding 7) |

## Withdrawals, send windows, parallel copies and the upgrade

Each seed ran once, with data in memory-backed files. Seeds 401 to 406 shared 15 cores at a load average of 55 to 130. The
others shared 7 cores with a second audit and one or two `rushkv chaos` runs. An upgrade starts from 3fe2f00. Every violation
is a request of more than 10 s. No reply was wrong, and no acknowledged write was lost.

| Seed | Commit | Servers, partitions; main episodes | Faults | Attempts | Outage, s | Violations |
|---|---|---|---|---|---|---|
| 401 | a86d7f4 | 5, 32; `undecided`, `+pipelines` | 192 | 449,928 | 13.34 | 4 (finding 8) |
| 402 | a86d7f4 | 4, 2; `copy` | 143 | 140,671 | 11.28 | 3 (finding 8) |
| 403 | a86d7f4 | 5, 32; `upgrade-killed` | 106 | 37,973 | 5.24 | 0 |
| 404 | a86d7f4 | 5, 32; `upgrade-one` between other faults, with `undecided` | 127 | 139,219 | 13.67 | 2 (finding 6), 17 (finding 9) |
| 405 | aee35f4 | 5, 32; `undecided`, three managers | 115 | 189,325 | 2.29 | 0 |
| 406 | aee35f4 | 5, 32; `undecided` | 188 | 180,236 | 2.25 | 0 |
| 501 | ff5e2a7 | 5, 32; default | 353 | 362,515 | 6.23 | 0 |
| 502 | ff5e2a7 | 5, 32; default, io_uring | 323 | 355,500 | 6.81 | 0 |
| 503 | ff5e2a7 | 4, 4; default | 272 | 300,019 | 3.05 | 0 |
| 504 | ff5e2a7 | 5, 32; `upgrade-one` between other faults, without `undecided` | 233 | 232,015 | 3.75 | 0 |
| 505 | ff5e2a7 | 5, 32; `upgrade-killed` | 166 | 137,755 | 2.51 | 0 |
| 506 | ff5e2a7 | 4, 2; as 402 | 323 | 303,715 | 3.13 | 0 |
| 507 | ff5e2a7 | 5, 32; as 401 | 288 | 741,862 | 3.52 | 0 |
| 508 | ff5e2a7 | 5, 32; `upgrade-rolling+pipelines` | 66 | 131,299 | 1.06 | 0 |
| 509 | ff5e2a7 | 6, 2,048; default | 141 | 306,487 | 9.74 | 0 |
| 510 | ff5e2a7 | 5, 32; default | 456 | 624,452 | 8.59 | 0 |
| 511 | 2c88bc7 | 5, 32; default | 323 | 324,418 | 4.79 | 0 |
| 512 | 2c88bc7 | 4, 4; `undecided`, `copy`, `+pipelines` | 271 | 524,629 | 5.62 | 0 |
| 513 | 2c88bc7 | 5, 32; `upgrade-killed` | 117 | 59,517 | 3.28 | 0 |
| 514 | 2c88bc7 | 5, 32; `upgrade-rolling+pipelines` | 118 | 134,456 | 1.35 | 0 |

Seeds 405 and 406 had 31 outages of all managers, with at least 70 withdrawals and 96 fences. Seed 506 had 140 kills during
copies, and at least 862 concurrent imports. The outages of 509 and 510 are close to the limit and are not diagnosed, because a
passing run keeps no history.

## Changed checks since 3fe2f00

| Change | Judgment |
|---|---|
| Final reads in one batch; table damage on top of the other faults | Restored. The socket buffer grows only to what the replies need |
| The operator acts only after the convergence deadline | Restored, with a remainder: in a run that needs the step, the other partitions also get a second deadline |
| `check_reads` lets a primary read after its successor's appointment | Looser only in an epoch with a confirmed withdrawal. There it forbids reads after the successor's first commit, which is what P2 needs |
| Limited searches for a linearization | As strict: they use the same steps, and only a complete order counts |
| A small fragment window in every swarm seed | **Weaker**: few writes had all fragments in flight. Half of the seeds have the default window again |
| Imports replaced 2 of 8 writes in the engine's contract test | **Weaker.** They are now added to the 8 |
| The simulator performed log writes itself instead of running the product's job | **Weaker**, and this review read the change and missed that. Two planted bugs that escaped showed it |
| The small `partition-copy` scenario pauses the balancer | As strict: the sender keeps several copies. Without the pause it has one, and three seeds meet every target |
| A new test of shedding waits 2.5 s instead of 2 s | It still fails without its fix |
| Two unit tests of `clock.rs` are gone | The tests of `wall_clock.rs` cover their cases |
| The plan `history_check_has_no_verdict` is gone | It passes now, but the history of the one run that timed out never got a verdict |
| The planner's bound of 108% instead of 113%; the copy benchmark's baseline and end; a repeated availability check | Stricter |
| `bench --max-waiting` defaults to 3 s of arrivals, and the client sheds later | Product changes. Requests that used to fail now wait, so compare latencies too, not only failure counts |

## The queue of long requests, scans and the table writer

The checks of drains and scans were added for this review, and both fail on 5a95fee: it accepts all five drains, and its `SCAN`
omits a key whose `PERSIST` is uncommitted. Two trial runs of `+queue` failed because of a parsing error in the recorder.

Each seed ran once for 300 s on a7310ea, three at a time on 14 shared cores, with data in memory-backed files. An upgrade starts
from 5a95fee, and its proxy stays at that build. Seeds 702 and 703 begin theirs after 6 s.

| Seed | Servers, partitions; main episodes | Faults | Attempts | Outage, s | Violations |
|---|---|---|---|---|---|
| 701 | 5, 32; default | 370 | 331,300 | 2.39 | 0 |
| 702 | 5, 32; `upgrade-rolling+pipelines` | 390 | 327,963 | 2.11 | 0 |
| 703 | 5, 32; `upgrade-killed+burst` | 403 | 234,138 | 2.84 | 0 |
| 704 | 4, 4; `+queue` throughout | 265 | 266,883 | 1.77 | 0 |
| 705 | 5, 32; `upgrade-one` between other faults | 472 | 284,195 | 2.00 | **552**, from 3 scans of the old build |
| 706 | 5, 32; `--io-uring`, `--direct-io` | 314 | 551,232 | 2.03 | 0 |
| 707 | 6, 2,048; default | 259 | 401,848 | 1.48 | 0 |

In seed 705, three scans omitted a key, and each later read that found it counts as a violation. Two scans preceded the upgrade of
the first server. For the third, the redirects 0.5 s before and 2 s after it name a primary that still ran 5a95fee. So the scan bug
remains until a partition's primary is upgraded.

### Power loss on separate machines

One run of 600 s on a7310ea. Five virtual machines of 3 cores each had a manager and a server with 256 MiB, two of them with
`--direct-io`. There were 16 partitions and 1.2 to 1.5 GiB per copy. A sixth machine ran `rushkv chaos --address ... --seed 710
--rate 2000 --expiry-tolerance 200`, and `bench` at 3,000 ops/s with 4,000-byte values, so that checkpoints ran almost continuously.
The network is a user-space tunnel, and the machines' speed varies by up to a factor of 2.

| Fault | Count |
|---|---|
| Power loss of all five machines for 1 s, which drops unsynced writes | 14. Four came within 0.7 s after a checkpoint, two during the copies to a replaced machine, and one during a split. Each interrupted a table write |
| Split of one or two machines for 4 to 20 s | 5, one of them one-way |
| Replacement of a machine; power loss of one for 12 s | 1 each |

| Check | Result |
|---|---|
| History of 1,321,736 requests | No violation; longest outage 4.5 s |
| 1,800,263 validated `bench` requests | None failed or wrong |
| `admin verify`; node logs | Identical members; no error or panic |

This power loss keeps `O_DIRECT` writes, and any fsync saves all creates and renames. The run therefore tests the sync of the
buffered table writer, but hardly that of the direct one or of directories.

## Changed checks since 5a95fee

| Change | Judgment |
|---|---|
| 17 clients instead of 4 in the simulated power loss | **Weaker**: it changed the workload of a failing test. Reverted |
| Heartbeats counted for 400 ms instead of 1 s (7e3e13c, just before 5a95fee) | **Weaker.** Both counts are checked now |
| Stubborn sets, backjumping and equivalent reads in the history search | As strict: they only prune and reorder. Each step still checks real time, predecessors and the reply |
| The store test of a long request that waits for older loads is gone | As strict: without that wait, `small_write_waits_for_only_one_write_of_a_queue` fails |
| The model keeps an overdue key if a call's reply does not depend on it | Looser, and justified: such a history is legal under partition time. A reply that shows an overdue key still fails, and so does a revival. Judged from the code, without a replay of the seed |

## Findings

1. **`admin verify` failed on a healthy cluster.** It keeps up to 512 comparisons open, and digests run at a low priority. On
   starved cores about 40 finished per second, so some took longer than two requests of 15 s. The command counted that wait
   against its 20 s retry timeout, although a primary allows 2 minutes. It now waits as long as the primary. The last five
   rows ran with the fix, but on a less loaded machine, so only its unit test shows that it works.
2. **A damaged table file was not repaired automatically.** The server handed over and exited when it read the block, and all
   replies stayed correct. It now rebuilds its store (`damaged-tables.md`).
3. **Not diagnosed.** In seed 10, `bench` saw one partition complete no write for 8.6 s while no fault was active. Replicas were
   being rebuilt or verified after two wipes, the load average was about 100, and up to 80,000 requests were waiting. No
   request failed.
4. **The repair of a damaged store could delete a last copy.** The manager checked only the partitions that targeted the
   store, but it replaces an absent target before the new copy exists. Found by reading, and reproduced on real processes by
   blocking that copy and then killing both members. Every partition must now have two working members.
5. **Small writes starved beside large ones.** A request that returned from a load joined the end of its partition's queue, so
   each load cost it a whole round of large writes. Blocked requests now wake in the order of their arrival. Beside six
   writers of large sorted sets, without faults, the median small write fell from 1.55 s to 0.8 s (one run each).
6. **A queue of large writes delayed a partition's requests for over 10 s** ([fixed](long-requests.md#a-queue-of-large-writes) for small
   requests). The first guess was that finding 5
   explained all of seed 203. On overloaded cores a large write took 1 to 2 s instead of 0.12 s, and five or six waited in one
   partition. The partition kept completing writes. It also wasted work: a write whose client has gone, or whose 4 s hold
   timeout passes while it runs, still logs all its fragments but the last, and its retry starts again. One completed write
   used 699 versions instead of 192. Cancelling those fragments, and exempting a running write from the timeout, were not tried.
   The timeout is also a regression against one entry per write. With log syncs delayed by 0, 20 and 100 ms, a `ZUNIONSTORE` of
   500,000 members took 0.3 s, 3.6 s, and never completed. Before fragments it took 6.5, 1.9 and 6.6 s (one run each).
7. **A role swap in flight when the managers died stopped its partition until they returned.** In seed 302 the balancer was
   swapping roles in the 75 ms in which `no-managers` killed them. Four swaps were decided only 13 s later, and clients waited
   on two of those partitions. The primary must not serve, since the swap may have been committed. It proposes up to 350 ms
   after the last answer of a manager, so we believed that the window could be narrowed, but not closed. That was
   [wrong](role-changes.md#managers-that-fail-during-a-change).
8. **Later large writes still overtook a small write with cold keys.** Finding 5 ordered the blocked requests, but a large write
   took the cache while an older request was loading, so each round of loads cost one large write. Write backpressure also put the
   request behind later arrivals. After 4 s it was refused, and its retry started last. A first reproducer showed no overtaking,
   because its keys stayed cached. The second has one partition, 128 MiB, six large writers, eight small clients and random reads
   of 64 MiB, for 30 s on overloaded cores. The builds ran side by side.

   | Build | Later large writes that precede a small one: mean, maximum | Longest small write, s |
   |---|---|---|
   | 3fe2f00 | 1.61, 9 | 12.0 |
   | Before the fix | 2.28, 11 | 12.1 |
   | A long request waits for the loads of older ones | 0.38, 3 | 8.1 |
   | The backpressure queue also keeps the order of arrival | 0.04, 1 | 7.4 |
   | Three more runs before the fix | 0.95 to 1.69, 7 | 6.7 to 7.5 |
   | Three more with both changes | 0, 0 | 3.3 to 4.0 |

   Finding 6 remained. The longest large write took 14.6 s in the fourth row, and 7.5 s in the second. With sets of 50,000 members the queue
   always exceeds the hold timeout, and 15 to 26 requests failed in every build.
9. **A mixed cluster keeps finding 7.** A server of 3fe2f00 neither withdraws a proposal nor confirms a withdrawal. In two of four
   `undecided` episodes during an upgrade, some partitions waited 12 to 13 s, until the managers returned.
10. **Long reads starved while writes waited for capacity.** The new queue started one per hold timeout. With both backups' disks stalled,
    5 of 8 `ZCOUNT` calls on 20,000 members failed and the others took 4 to 14 s, against 1 to 5 ms on 5a95fee. Fixed in e5c6cbc.
11. **A server that only lacks the managers can call its link degraded.** Simulated with 2% loss everywhere and 3 of 9 servers cut off from the
    managers for 19 s, it did so in all 150 seeds, and in none on 5a95fee. Evictions rose from 1,652 to 7,926 and copies from 607 to 1,225. The
    seeds with a hold timeout did not increase (4 against 6), and none had a violation. There was no false verdict in 20 seeds each of 2% loss,
    10% loss, and 2% loss with dead or lossy managers.
12. **On a7310ea, the two rules for a transfer of the manager leadership can alternate.** One manager is 80 ms from the other two, which reach
    no server. The round trip moves the leadership to them, and their reach moves it back. In 20 simulated seeds of 30 s there were 118 extra
    elections, and in two a request waited over 1.5 s. Neither happened on 6d9bd4c. No seed had a violation.

## Audit of bd325c8 and 3f6f238

By a second model that wrote none of the product. Measured on 14 shared cores, two or three runs at once, for 300 s
(3f6f238: 270 s), with 5 servers and 32 partitions.

| Seed | Commit | Episodes | Faults | Attempts | Outage, s | Result |
|---|---|---|---|---|---|---|
| 801 | bd325c8 | Default | 369 | 304,905 | 2.16 | Passed |
| 802 | bd325c8 | All `+queue` | 301 | 281,081 | 1.66 | **Failed**, finding 13 |
| 803 | bd325c8 | `+pipelines`; 3 managers, with 32 wiped, old or damaged disks | 439 | 994,781 | 1.69 | Passed |
| 804 | 3f6f238 | Default | 365 | 367,704 | 1.24 | Passed |
| 805 | 3f6f238 | `+pipelines`, `+burst`, `+queue`; 3 managers | 563 | 484,483 | 1.49 | **Failed**, finding 13 |

No history violates P1 to P5. The failed runs did not reach the checks of `FLUSHALL` and restore. Concurrent `tests/audit/run`
commands race in `find_base_port`: two of three stopped in their unit tests, so all seeds but 803 ran `audit.py --base-port`.

13. **`DBSIZE` did not reach the number of `KEYS` within the audit's 90 s.** Restarted copies of the data had 32 and 9 expired keys that
    awaited the sweep. The counts agreed after 205 s and 140 s, and `KEYS` never changed. One partition held 19,160 and 9,003 keys, and
    the sweep divides its 10 steps per second equally among partitions and keyspaces. No document gives a deadline, and the store is
    unchanged since a7310ea. The check was neither relaxed nor rerun.
14. **592097a multiplied the hold timeout.** A request also waits for output when replies are delayed behind another held request.
    A pipeline to five unavailable partitions, followed by four reads of 300 kB, got `TRYAGAIN` after 4, 8, 12, 16 and 20 s. On
    a7310ea, and with the fix 3f6f238, all five come after 4.0 s. No version reorders: only the first request of a connection and
    partition is in a queue.
15. **On 3f6f238, repeated abandonment of a fragmented write has no time limit.** Its next attempt is judged by `progressed_at`, which each
    fragment advances. Found by reading. Up to eight loops of `admin verify` did not reproduce it: the write completed within 3.8 s.

**`>=` in `handle_hello` cannot affect a member**, judged by reading. Equal applied indexes in one group imply equal member lists. A
joining manager has no group until it installs a snapshot, and Raft refuses a snapshot that omits its receiver.

**Ignoring silent peers added no false disk verdict** in four simulated plans with equal disks and frozen servers: 2 of 40 seeds had a verdict,
against 3 before. It loses a true one. With one of three servers frozen, a disk of 50 ms is found slow in 0 of 10 seeds, against 10 before. No seed had a violation.

**Seed 90046514 was no product bug.** In an instrumented replay with the old fault model, one delayed engine write of the wiped server-1 ran from
5.81 to 16.92 s, although the faults had ended at 6.14 s. The server registered after it, and the partition was reconciled at 17.09 s.
`end_disk_delay` changes no check or deadline, so the checks are as strict. The faults are slightly milder: a job in progress when an outage ends
takes at most 1.5 times the delay, instead of 10.5 times. The old model fails 1 of 500 latency seeds of that plan, and the new one none.

## Audit of cf7590f

For finding 13, an unfinished pass of the sweep now gets up to 32 steps in a row. Finishing each pass first would hide a mass expiry
elsewhere for ten minutes per 1.5 GB. A pause after each finished pass would delay small partitions on an idle server too. For finding 15,
the end of a wait for output has its own field. A third model then repeated the two failed seeds, on 8 cores.

| Seed | Episodes | Faults | Attempts | Outage, s | Result |
|---|---|---|---|---|---|
| 802 | `many`, `swap`, `long`, `few`, `restart-all` and `drain`, each `+queue` | 263 | 339,601 | 1.76 | **Failed**, finding 13 again |
| 805 | `many+pipelines,restart-all+pipelines,few+burst,restart-all+burst,many+queue`, a guess at the earlier run; 3 managers | 456 | 419,496 | 3.25 | Passed |

Neither history violates P1 to P5. A restarted copy of the data of seed 802 converged in 52 s instead of 205 s. Why the running cluster
needed over 90 s is unknown. One suspect: a keyspace whose last expiring key is deleted during a pass keeps its cursor, so its partition
then takes 32 steps at every visit, however small it is. Untried: reset that cursor, or keep an index of deadlines, which would make the
sweep independent of the size of the values.

## Audit of the fence rule, log replicas and the new Raft

By a model that wrote none of the product. The load average was 30 to 100 on 32 cores, and data was in memory-backed files.

### Additions

Every write now also pushes to a list, and a third of the hash keys use a Lua script instead of `MULTI`. Three job lists are
filled and emptied with `BLPOP` through the proxy, and each item must be popped once, in order. `machine_faults.c` changes a server's
clocks and stalls the imports of its urgent copies, so a partition of 12 MiB keeps its log replica for as long as an episode needs.

| Episode | Faults |
|---|---|
| `lease-end` | Eight freezes of a primary for 20 to 100 ms, mostly with blocked frames. A read goes to it as soon as a write through the proxy is acknowledged |
| `stop-monotonic-clock`, `stop-both-clocks`, `drift-clocks` | The same read, at an isolated primary whose clocks stop or are slow |
| `two-lost` | Two members fail, together or up to 2 s apart, for 12 s without a copy. All of it counts as outage time |
| `log-replica` | Then the primary is killed, frozen, isolated, wiped, rolled back or damaged. Either the log replica restarts, or it must serve with the former members within 10 s |
| `log-replica-restart` | Beside a log replica, all other nodes are killed, or the managers are erased and rebuilt |
| `replace-managers`, `rebuild-managers` | The manual's procedures, at the same or a new address, while a server fails |

| Control | Result |
|---|---|
| Both clocks stop, default lease | 39 of 39 reads are stale. `test_leases.py` requires this failure, and one at a drift of 50% |
| The monotonic clock stops, at e7d3e26 | 20 of 20 reads are stale; 0 of 79 at ec26bd6 |
| `two-lost` on three servers, so without a log replica | 60 availability violations |
| The primary and its log replica are wiped, and the operator accepts the loss | All 3 writes are reported lost. A first attempt lost none, probably because a frozen member had them in its socket |

### Runs

| Seed | Commit | Episodes | Faults | Attempts | Result |
|---|---|---|---|---|---|
| 901 to 903 | 08545b0 | The earlier ones, and trials of the new ones | | | Passed |
| 904 | 08545b0 | Log replicas | 21 | 32,897 | **Panic**, finding 16 |
| 905, 906 | 08545b0 | Log replicas | | | **Failed**, finding 17. In 905 a full log replica then held writes |
| 907 | bf80a6c | Log replicas | 148 | 159,518 | Passed |
| 908 | bf80a6c | Managers | 164 | 362,362 | **Failed**, finding 18 |
| 909 | a23d7c1 | `log-replica-restart` | 298 | 454,544 | **Failed**, finding 18 |
| 910 | a23d7c1 | Lease length zero | 354 | 247,978 | Passed |
| 912, 913 | a23d7c1 | Default; 2,048 partitions | 199 | 294,946 | Void: the audit gave a moved manager a directory of its former address |
| 914 | c281d10 | Default | 348 | 282,530 | **Failed**: two writes waited 11 s for a full log replica |
| 915 | c281d10 | Managers, `restart-all` | 26 | 260,460 | **Failed**, finding 19 |
| 921 | db8faaf | Default | 459 | 439,271 | Passed |
| 922 | db8faaf | The new ones | 247 | 370,849 | **Failed**, finding 20 |
| 923, 924 | be0d78e | As 915; default | 1,197 | 821,176 | Passed |
| 925 to 927 | ec26bd6 | See [below](#results-with-short-leases) | 803 | 843,652 | Passed |
| 931 | be0d78e | Separate machines | | | Void: the start script took killed processes for running ones, and left nodes down |
| 932 | be0d78e | Separate machines | 21 | 483,680 | **Failed**, finding 21 |

No completed check found a lost write, a stale read or a torn transaction, except in the controls. Seeds 904, 913, 915 and 931 ended before
their histories could be checked. Beside 932, `rushkv chaos --address` checked 374,655 requests and reported only the same outage. All members
agreed afterwards, and 600 values of 1 MiB were intact. Those machines keep direct writes in a power loss, so it hardly tests the sync of a copied table.

### Findings

16. **A primary crashed during an urgent copy.** The error of the engine's size estimates collected in the highest interval of the bisection,
    which lies beyond the replica's keys. The segments were then unsorted, and the result of the empty last one replaced another. By reading,
    the receiver could also have installed a snapshot without that segment. The code is the same in e7d3e26. Four trials with values of 5
    to 8 MiB did not reproduce it. Fixed in 8bee9f6.
17. **`admin status` failed while the first listed server was cut off**, and blamed the managers. Fixed in 8bee9f6.
18. **No backup was possible after `recover --managers`.** A server that restarted meanwhile got an incarnation above 2^31, so its export ids
    exceeded a RESP integer. The first guess, a stalled checkpoint, was wrong. Fixed in c281d10.
19. **Three restarted managers elected no leader if one had a disk from before a rebuild.** The others counted it as silent, and it waited for
    their leader. Fixed in 49481e4.
20. **A stop of the monotonic clock shifts expiry for 2 s.** One key was present 290 ms after its deadline. It is
    [open](wall-clock.md), and the audit's check is unchanged, so a failover just after `stop-monotonic-clock` can fail a run.
21. **Two members that can send but not receive evict the healthy third.** They hear each other, so the primary sees one late backup
    and one prompt one. Its eviction wins against the other's failover, and it never learns the outcome. Two partitions waited for the whole split
    of 12 s. With `block-receive` it reproduces in 4 of 4 trials at ec26bd6. Untried: delay an eviction, like a failover, while most peers or the manager are late.

### Large values

On a quiet machine of 8 cores, three servers with default settings took values of 8 MiB through the proxy, for 30 s per case, at be0d78e. There was no failover.

| Load | Writes | Evictions |
|---|---|---|
| One writer of 100 bytes (control) | 27,392 | 0 |
| One writer; four writers | 240; 261 | 2; 0 |
| One writer that reads each value nine times; or seven times in one `MGET` | 149; 105 | 0; 0 |

### Changed checks

| Change | Reason |
|---|---|
| `test_limits.py` sets both eviction timeouts to 5 s | Its clients follow no redirect. With 120 ms, a reply of 64 MiB still moved the primary in 2 of 2 runs at a load average of 85 |
| `two-lost` pauses the large writes, after seed 914 | A full log replica holds writes by design, and with 128 MiB of memory it is full at 7.5 MiB. This is a smaller workload; no test bounds that hold |
| Admin commands omit the servers that the audit has made faulty | Finding 17. The audit therefore does not test its fix |

The first version of the library stalled checkpoints too, since they use the same file names, and so stopped all writes. The second missed the
imports, which RocksDB opens with `open` rather than `open64`.

## Results with short leases

All figures are measured; the local ones on a busy machine with data in memory-backed files. Local outages exclude overlapping
faults, but include the loss of all managers, and of two members for 12 s.

| Run | Commit | Faults | Attempts | Longest outage | Violations |
|---|---|---|---|---|---|
| 270 s of the default episodes | ec26bd6 | 282 | 315,882 | 4.1 s | 0 |
| 270 s of log replicas, restarts and rebuilds of the managers | ec26bd6 | 185 | 295,255 | 2.3 s | 0 |
| 270 s with `--lease-period 0`, and stops of both clocks | ec26bd6 | 336 | 232,515 | 2.2 s | 0 |
| 235 s on 7 servers and 3 managers on separate machines: 15 power losses, 6 of them of all nodes; 5 network splits; a freeze | be0d78e | 21 | 483,680 | **12.0 s** | 8 late requests, from [one split](../docs/design/testing.md#known-failures) |

These trials isolate a primary, and read from it as soon as its successor has acknowledged a write.

| The primary (commit ec26bd6) | Trials | Stale reads |
|---|---|---|
| Freezes for 20 to 100 ms; 33 of the trials block its frames | 40 | 0 |
| Has a monotonic clock that is 10% slow, while the others are 10% fast | 20 | 0 |
| Pauses, and its monotonic clock stops | 20 | 0 |
| Pauses, and both its clocks stop, with `--lease-period 0` | 20 | 0 |
| The same with the default lease, which is [outside the assumptions](../docs/design/replication.md#stopped-clocks) | 10 | **39 of 39** |

## Audit of reads at backups

By a model that wrote none of the product, with data in memory-backed files, on 20 cores that other work shared.

### Additions

Two `READONLY` clients per server read the latest acknowledged write, large values and expiring keys. Through the proxy, four connections
pipeline identical reads and some writes on one hash key. After `FLUSHALL`, no member may have a key. The load `+bulk` rewrites 76 MiB without a pause, which
makes the servers limit the rate of writes.

| Episode | Faults |
|---|---|
| `stale-backup` | A backup with a warm cache is frozen, isolated, cut from its primary only, or its disk stalls. It gets a read once a write has been acknowledged without it |
| `unannounced-commit` | The primary's disk stalls until the backups have an entry. Its links are then blocked, it acknowledges the write, and all members get a read |
| `deposed-manager` | A member and the managers' leader reach only each other |
| `isolated-pair` | A primary and a backup can send, but hear only each other, for 12 s. All of it counts as outage time (finding 21) |
| `suspend` | All nodes pause for 1.5 s with their monotonic clocks. TTLs that are set next must end on time (finding 20) |
| `two-lost` | Large writes run again, and one client fills the log replica with values of 1 MiB. Only long writes of a partition that has a log replica may exceed 10 s. The audit cannot see when it is half full, so that exemption starts with the loss |

As controls, five planted bugs were built into the real server. `test_backup_reads.py` reported a stale read for each: `backup_read_needs_no_confirmation`,
`primary_confirms_without_lease`, `deposed_manager_confirms`, `evicted_backup_keeps_cache` and `backup_answers_touched_key`. It first missed the last, because the
disk resumed before the links were blocked. With c38a4ce, whose backups answer nothing, the audit fails its check of coverage.

### Runs

Measured. Reads at backups are lower bounds, because a killed server loses its latest counts. Seeds 1011 to 1014, and 1021 to 1024, ran side by side for 270 s.

| Seed | Commit | Episodes | Faults | Attempts | Reads at backups | Outage, s | Result |
|---|---|---|---|---|---|---|---|
| 1001 | 9ce19f8 | Three of the new ones | 26 | 58,764 | 9,390 | 6.35 | Passed |
| 1002 | 9ce19f8 | The first six of the default | 63 | 85,481 | 14,990 | 12.26 | **Failed**, finding 22 |
| 1002 | 9ce19f8 | `log-replica`, `lease-end`, `few+burst`, on less busy cores | 77 | 85,452 | 10,387 | 1.56 | Passed |
| 1003 | 9ce19f8 | `suspend`, `two-lost`, `deposed-manager`, `few+bulk` | 46 | 84,934 | 14,384 | 5.20 | Passed |
| 1004 | daa01a2 | The new ones, with extra load | 118 | 209,262 | 26,134 | 11.57 | **Failed**, finding 22 |
| 1005 | daa01a2 | Managers, clocks and copies; 3 managers | 165 | 178,204 | 25,703 | 3.65 | Passed |
| 1006 | 88d3619 | Lease length zero | 207 | 258,699 | 16,562 | 1.61 | Passed |
| 1011 | 3c60d59 | A | 189 | 235,843 | 29,100 | 2.36 | Passed |
| 1012 | 3c60d59 | B | 143 | 255,742 | 32,242 | 5.18 | Passed |
| 1013 | 3c60d59 | C | 189 | 451,177 | 30,361 | 6.39 | Passed |
| 1014 | 3c60d59 | D | 184 | 239,107 | 33,014 | 5.28 | Passed |
| 1021 | 4691321 | A | 187 | 243,339 | 30,713 | 2.55 | Passed |
| 1022 | 4691321 | B | 123 | 258,403 | 36,159 | 3.19 | Passed |
| 1023 | 4691321 | C | 174 | 399,127 | 31,754 | 11.86 | **Failed**, finding 22 |
| 1024 | 4691321 | D | 185 | 234,392 | 33,913 | 3.12 | Passed |

| Set | `--episodes` |
|---|---|
| A | `many,restart-all,log-replica,wipe-two,lease-end,stale-backup,few,replace-managers,long,unannounced-commit` |
| B | `stop-monotonic-clock,isolated-pair,suspend,rebuild-managers,deposed-manager,drain,two-lost,few+bulk,drift-clocks,no-managers` |
| C | `log-replica+burst,swap+burst,damage-tables,idle,restart-all+bulk,undecided+pipelines,copy,many+pipelines,log-replica-restart,many+queue`, with `--managers 3` |
| D | `stop-both-clocks,stale-backup,many,unannounced-commit,isolated-pair,deposed-manager,suspend,restart-all,log-replica,lease-end`, with `--dev-option server-option=lease-period=0` |

No history has a lost write, a stale read or a torn transaction, and findings 20 and 21 did not recur. The upgrade episodes did not run. Backups gave the proxy only
11 to 378 replies per run, so most of the evidence on them comes from `READONLY`. The bulk writes are load only: their failures are not recorded.

### Findings

22. **Long writes exceeded 10 s on starved cores.** All five wrote `collection-renamed`, at a load average of 70 to 115, and all completed. In seed 1002 they took 12.3 and 10.5 s. The second
    met no fault: its job held the partition for about 8 s. On 12 less busy cores, c38a4ce and 9ce19f8 side by side had longest outages of 2.05 and 1.56 s in three of
    those episodes, so we found no regression. In seed 1004 one took 11.6 s, while four servers failed in turn, and it starts again at each new primary.
    In seed 1023 two took 10.5 and 11.9 s during `swap+burst`, among other long writes of that key, comparisons of digests and changes of primary. The README now names this limit. The check is unchanged.

### Planted bugs

Simulated. The swarm caught 13 of 20 new bugs, and 15 with two new checks. Those 15 are in `planted_bugs.toml`.

| Bug | Seeds |
|---|---|
| `promoted_cache_has_old_state`, `evicted_backup_keeps_cache`, `primary_reuses_manager_confirmation`, `new_cache_skips_committed_fragments` | 2, 3, 3, 6 |
| `restarted_backup_answers_reads`, `only_first_key_can_be_touched`, `only_next_entry_touches_keys` | 11, 17, 21 |
| `lease_survives_clock_stop`, `cached_lease_survives_clock_stop`, `reads_precede_clock_check` | 35 each |
| `term_check_counts_for_later_ones`, `confirmation_names_missing_entry`, `confirmation_covers_next_round` | 76, 179, 851 |
| `read_shares_sent_request` | Missed in 300. Now 87: a reply must come on a connection that was written after the call's submission |
| `time_stays_behind_after_clock_stop` | Missed in 300. Now 139, see below |

| Bug that the swarm missed | Seeds tried | Caught by |
|---|---|---|
| A flush touches no key | 300; the swarm has no flush | `uncommitted_flush_touches_every_key` |
| A read shares a queued request whose hedge has been sent | 1,500 | The client's `random_faults_never_give_a_stale_read_or_lose_one` |
| A held request for a confirmation takes the round of a later one | 1,500 | The new script `delayed_lease_grant_confirms_only_the_reads_that_preceded_its_end` |
| A fenced primary ignores the watch of a read-only transaction | 300 | The new script `new_primary_does_not_ignore_the_watch_of_a_read_only_transaction_during_its_fence` |
| The manager confirms from a state that lacks a committed change | 300 | Nothing that was run. It probably has no effect, because a leader acts only once it has applied an entry of its term |

The busy machine took up to 0.8 s per seed, so no bug got the 3,000 seeds that were planned.

### Replaced checks

| Change | Verdict |
|---|---|
| 852d795, `max_expiry_delay` | Weaker than `docs/reference/clocks.md`: after a stop, any key of the run could be late by its length. The delay now ends 1 s after the last stop. 500 seeds with suspensions and 2,000 others pass |
| 1c4f3e1, large writes counted by version | As strict, by reading, and stricter for the first small write |
| 174406a, counters without `admin status` | The same counters and limits, by reading. No scenario now sends `admin status` to an overloaded server |
| The lease of a suspended machine is judged at its resumption | As strict, by reading. The machine takes no turn before then, and another check judges every read that it answers |

## Summary of the runs on release 0.2.0

These four runs of 270 s cover every episode of release 0.2.0 but the upgrades. They ran side by side on 20 shared cores at a load average of about 115, with five servers each
and data in memory-backed files. They are those of "Audit of reads at backups".

| Episodes | Faults | Attempts | Reads at backups | Longest outage | Violations |
|---|---|---|---|---|---|
| Overlapping faults, old disks, stale backups | 187 | 243,339 | 30,713 | 2.6 s | 0 |
| Clocks, splits, managers, two lost members | 123 | 258,403 | 36,159 | 3.2 s | 0 |
| Copies and role swaps under extra load | 174 | 399,127 | 31,754 | **11.9 s** | **2** long writes exceeded 10 s, and completed |
| Stops of both clocks, without a lease | 185 | 234,392 | 33,913 | 3.1 s | 0 |
