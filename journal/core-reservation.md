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

## The rest of the profile

The per-request timing, the histograms and the slow log were about 1.5% of a saturated loop. The first access to the replica of each message in a frame was 4%,
and is now prefetched for 16 messages at a time. That was not timed alone.
