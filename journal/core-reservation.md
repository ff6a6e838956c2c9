# A core for a busy event loop

**Problem.** `peak.json` at 850,000 ops/s held 5 ms with `--loop-cpu`, and only just without it. `background-priority.md` had rejected pinning by
default, because a process cannot know that a core is free.

## Which part of pinning matters

One cluster on nine idle cores, with the affinity and priority of its threads changed from outside between runs of 7 s. Cells are the p99 of
reads / writes in ms, in the order of the runs. The data, and the backups' caches, grew from run to run.

| Event loops | Other threads | `peak.json`, 850,000 ops/s | `peak-10x.json`, 400,000 ops/s |
|---|---|---|---|
| Anywhere | Anywhere | 3.2 / 6.8, 46 / 50, 27 / 32 (profiled) | 7.2 / 11, 7.5 / 13 |
| Anywhere, at nice -10 | Anywhere | 37 / 41, 3.8 / 7.7 | |
| Own core, or the three spare ones | Anywhere | 2.9 / 6.5, 21 / 26 | |
| Own core | Anywhere | 17 / 21, 28 / 33 | 79 / 82 |
| Own core | The three spare cores | 1.4 / 4.4, 2.4 / 6.0 | 2.7 / 6.7 |

The guess was that loops mainly collide with each other. But pinning the loops alone gained nothing, and neither did a higher priority. The loops waited for
a core for only 0.3 to 1% of the time, so averages hid the cause: those waits come in a few episodes, and a loop without spare time needs long to recover.
Only keeping the workers *of all servers* away removed the episodes.

## Design

| Question | Answer |
|---|---|
| Is the core free? | A loop that has run for 85% of 250 ms is using one anyway, so reserving it costs at most 15% of that core |
| How do the other servers learn of it? | Each reservation binds an abstract Unix socket. That needs no directory and no cleanup, and a probe by `connect` does not disturb it, as one by `flock` would |
| What about other programs, or servers in other network namespaces? | The scheduler moves unpinned threads away. A loop that still waits for 10% of three samples releases its core for 10 s |
| Does it starve compaction? | A third of the cores, and at least three, stay shared. A loop whose writers are held falls below 70% and releases its core |
| Can `rushkv dev` decide alone? | It could, but servers that an operator starts on one host have the same problem |

The thread starts with the event loop, not before. Recovery is busy too, and RocksDB's threads would have inherited its single core.

With reservation, and with hedges that no longer build a backup's cache for a late primary, two fresh clusters had 1.4 / 3.9 and 1.2 / 3.7.
The two changes were measured only together.

## The loss of peak throughput

Three servers on three cores, overloaded with `peak.json`, served 512,000 and 544,000 ops/s at e7d3e26, and 505,000 and 514,000 before the two changes below (a busy machine).
The suspects were the timing of each request, client isolation and probes. The histograms and the timing were under 1% of a loop, and the other two did not show.

| Cause | Share of a saturated loop | Change |
|---|---|---|
| The slow log. Under overload every request takes 10 ms, and each was copied into it, with five or more allocations | About 6%, with `malloc` | After a burst of 128, it takes 1,000 entries per second |
| The first access to the replica of each message in a frame | 5%, against 3.5% at e7d3e26 | They are prefetched for 16 messages at a time |

Neither was timed alone. A profile at a rate that the servers sustain does not show the first, which is why it was missed.

## The final runs

`peak.json` at 850,000 ops/s held 5 ms in only six of ten runs; [the earlier results](earlier-performance.md#020-cached-data) list them. Three runs of e7d3e26 between them had
1.1 / 3.3, 1.1 / 3.6 and 1.2 / 4.1, with no option. On this machine the release is therefore at least as good, although it had 5.7 to 6.4 ms on the one of
`earlier-performance.md`. The cause was not traced. One lead: the release made 11 to 13 role swaps in each run and this build 5, and the run with 13 ms made none, so the
hottest loop may keep more load.

On `peak-10x.json` at 200,000 ops/s, one run of e7d3e26 completed 85,000 ops/s and failed requests.

Three servers on three cores completed 815,000 and 700,000 ops/s with at most 20,000 unfinished requests. The cluster of e7d3e26 did not start within 50 s in
that setup, twice, for an unknown reason, so these figures have no comparison.

**Too few cores.** With three busy servers on five cores, two reserved a core, and the third shared the rest with all workers. On an 8-core virtual machine, 6 of 21 runs
then had a read p99 of 21 to 686 ms. Now no loop keeps a core while a busy one finds none. That followed the final runs, and was not timed. The idle machine did not
reproduce the problem: in four runs of 9 s each, write p99 was 5.2, 3.1, 3.2 and 2.7 ms with partial reservation, and 9.8, 2.5, 3.3 and 2.5 without any. So the cause is not proven.
