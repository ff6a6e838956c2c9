# The pace of copies and role swaps

**Problem.** A 1.5 GB copy should run at 100 MB/s or more while client p99 stays within 1.25 times its usual value. A copy that
restores service should end within 9 s. A drain should add at most 10 ms to any request.

All figures are measured with `benchmarks/outages.py`: 12 servers on 12 cores of a virtual machine, 100,000 ops/s.

## One large copy

The latency policy cuts the rate by a quarter when the mean log latency exceeds its value before the copy by a quarter, and
otherwise raises it in steps. Each row is one copy, on a disk that other work shared.

| Policy | MB/s | Read p99, and ratio to before | Write p99, and ratio |
|---|---|---|---|
| Fixed, 256 MiB/s | 239 | 2.4 ms, 1.46 | 5.6 ms, 0.46 |
| | 231 | 2.9 ms, 1.59 | 15.4 ms, 3.33 |
| Fixed, 128 MiB/s | 127 | 2.0 ms, 1.11 | 4.4 ms, 0.74 |
| | 126 | 1.7 ms, 1.24 | 19.5 ms, 5.24 |
| Latency, up to 256 MiB/s | 157 | 2.2 ms, 1.26 | 4.9 ms, 0.56 |
| | 102 | 4.4 ms, 1.79 | 17.4 ms, 0.53 |
| | 86 | 1.4 ms, 0.73 | 4.1 ms, 0.89 |
| Latency, up to 128 MiB/s | 38 | 2.2 ms, 0.85 | 15.4 ms, 0.28 |

The row with 102 MB/s directly followed a two-member failure, and the one with 86 MB/s predates the longer reads described below.
Before the copy at 38 MB/s, near the floor, the write p99 was already 55 ms. It is also the first with one chunk sent per call.

Write ratios from 0.46 to 5.24 show that the disk's other users outweighed the copy, so these runs do not rank the policies for
writes. The read ratio follows the rate, and the log latency does not see it, because its cause is presumably processor time on
the primary. The default is therefore the latency policy with a ceiling of 128 MiB/s. `--fixed-copy-rate` keeps the other.

In tmpfs, that default then ran at only 46 MB/s (p99 2.0 and 3.3 ms), and the fixed 128 MiB/s at 127 MB/s (1.9 and 3.2 ms), one copy
each. The policy was slowing down for no gain, so it now also tolerates a rise of 1 ms. That last change has not been measured.

## An urgent copy

| Change | Size | Longest request after two members die |
|---|---|---|
| One 256 KiB chunk per read job (tmpfs) | About 1.65 GB | 12.0 s |
| Eight chunks per job (disk) | About 1.65 GB | 11.5 s, twice |
| Pieces grow to half a checkpoint while the previous one is written; the batch is preallocated (disk) | 1.51 GB | 9.2 s; serving after 8.0 s |

At first the reader and the writer were each busy half of the time, since every chunk waited for a round trip through the event
loop. Fixing the reader gained little, so we took the fixed cost of each ingested table as the next limit. About 0.8 s of the last
step is the smaller size. Detection takes 1 s, and the client's backlog another 1.2 s.

## The rate depended on a random id

On an idle machine with 24 cores, three planned copies ran at 41, 30 and 125 MB/s, and an urgent one at 47 MB/s, so that its partition
was down for 33 s. We first blamed the latency policy, but 30 MB/s is below its floor, and an urgent copy ignores it.

RocksDB ingests a table into the last level only if no table there spans its keys. A replica's id is its key prefix and was random. If
it fell below that of another replica, the table that held the catalog and that replica spanned it. The pieces then went to level 0, and
at 32 tables each write waited for the rate-limited compaction. A new replica now gets the highest id of its store. Cutting
tables at replica boundaries would work too, but needs a table per replica and level.

| Replica id | Bytes that the learner's compactions wrote during each of four copies (tmpfs, overloaded cores) |
|---|---|
| Random | 3,916, 4,736, 173 and 821 MB |
| Highest | 7, 1, 14 and 12 MB |

## Many small copies

A drain started 512 copies of about 250 KB at once. They ended before the byte rate had any effect, all servers read and ingested at
the same moment, and the tables then started a compaction on every server. Data in tmpfs:

| Change | Longest request in a drain | Evictions |
|---|---|---|
| None | 99 and 90 ms | 427 and 240 |
| Small pieces written every 250 ms; allocator changes of `eviction.md` | 80 and 81 ms | 370 and 6 |
| Every 500 ms; one start per 40 ms | 44, 49 and 63 ms; later 33, 60 and 49 ms | 0 |

This misses the 10 ms. In the profile, the 12 servers' compactions took 7 of the 12 cores that their event loops also used.

## Role swaps

After one load change with faults, the balancer made 609 swaps in 27 s where 170 were needed, and 826 in a 10 s overload. It had acted on
estimates that consisted of one sample. It now receives rates only once they are steady, and returns 170 primaries with 173 to
194 swaps in 2 s. The cost is that a new imbalance lasts about 8 s longer.

A new primary replays its unapplied entries, up to 20 s of them, so a replica with over 2,048 now starts a checkpoint after 5 s. We
expected that to remove the longest requests of 16 to 18 ms, but could not show it: the next trials took 7, 19 and 84 ms,
and later ones 26 to 30 ms. [role-changes.md](role-changes.md) has the real causes.

## Digests

Each digest ended a checkpoint, and so added a table, and writes wait for compaction at 32 tables. Digests now share one checkpoint
per 200 ms. `admin verify` of 2,048 partitions had taken 7 to 25 s on overloaded cores. Under 100,000 ops/s it now takes 3 to 5 s in
tmpfs and 8 to 11 s on the disk; the two sets of runs are not comparable.

## Pacing by the clients' latency

The log latency does not see a copy that costs reads their CPU time or their disk. A copy now also slows down while the share of client requests
over 5 ms exceeds 5/4 of the share before it, plus 0.3%.

`benchmarks/large_moves.py` on one virtual machine with eight cores: two partitions of 1.5 GB, each with 2,000 writes per second. No request failed.
The p99 of reads / writes in ms:

| Build | Before | Drain | Join | 2 s after a failover | The next 2 s | Repair |
|---|---|---|---|---|---|---|
| c38a4ce | 1.1 / 12.3 | 1.1 / 3.1 | 1.5 / 4.1 | 2.0 / 8.7 | 1.1 / 2.2 | |
| | 2.2 / 10.8 | 2.4 / 6.4 | 3.6 / 10.2 | 4.4 / 11.3 | 3.1 / 14.3 | 2.6 / 6.4 |
| Shortly before the final one | 0.8 / 2.7 | 1.3 / 4.1 | 0.7 / 2.9 | 0.7 / 2.2 | 0.8 / 3.6 | |
| Final | 0.8 / 4.1 | 0.9 / 2.4 | 1.0 / 4.1 | 3.7 / 7.7 | 1.3 / 7.4 | 1.1 / 3.5 |
| | 2.2 / 6.9 | 2.4 / 6.1 | 2.3 / 6.9 | 2.2 / 5.9 | 1.5 / 5.9 | 2.2 / 5.9 |
| | 2.2 / 5.9 | 1.9 / 6.4 | 2.6 / 7.2 | 1.0 / 2.9 | 0.8 / 3.7 | 1.7 / 6.4 |

During copies, writes miss 5 ms only in the runs that missed it before. The machines vary more than the builds, so these runs do not show a gain.

On [separate machines with 16 GB each](compaction-shape.md#16-gb-per-server), at 2,833 ops/s per server, a join and a drain took 7 minutes with 11.8 / 24,
against 8.6 / 15 without data. The copies ran at their minimum of 32 MiB/s, and false failovers delayed the join. No repair was run there.
