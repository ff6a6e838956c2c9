# The shape of compaction

**Problem.** With leveled compaction, the cost of a written byte grew with the data. A preload of 16 GB slowed by 2.3 times, and single
compactions pinned up to 5 GB of inputs, which filled a disk of 24 GB. Compaction is bound by CPU, which the event loops also need.

Figures are measured unless marked. The virtual machines vary by a factor of two. Latencies are p99 of reads / writes in ms.
The *scale model* is that of [compaction-debt.md](compaction-debt.md), and c38a4ce is the last leveled build that was run.

## Roofline

At 16 GB, a checkpoint costs 9 to 11 CPU-seconds per GB of raw entries, and each rewrite about 8. The leveled tree rewrote a preload 3.8 times, and the
tiered one twice. One core therefore sustains 25 and 38 MB/s (calculated), against 100 MB/s without any compaction.

A simulation of 140 checkpoints wrote each byte 5.0, 3.7 and 2.8 times, with the checkpoint, for limits of 4, 6 and 8 runs.

## Options

| Option | Result | Kept |
|---|---|---|
| Size-tiered runs over all keys, or RocksDB's universal style | A large merge needs the size of the data in free space. Slices of it draw in further tables at each level | No |
| One tree per partition | 2,048 tables per checkpoint | No |
| Size-tiered runs in about 32 key ranges, one run per RocksDB level | A compaction needs free space for one shard | Yes |
| The same with late splits and 64 levels | Rounds of the preload went from 26 to 101 s. Shards ran out of levels, and tables crossed their boundaries | No: 128 levels, and early splits |
| A limit of 6 runs | Merging continued after the load had ended | No: 8 |
| LZ4 only in the oldest run | The directory grew from 15.5 to 20.8 GB | No: in all compactions |
| All four threads may take large merges | Checkpoints meanwhile raised a shard to 22 runs | No: two, unless urgent |
| An old leveled tree is merged where it is | It left three free levels, so shards reached 52 to 68 runs, and a restart took 27 s | No: its tables are moved down when it is opened, and 12 to 14 runs remained |

With loads through RocksDB's iterators, the extra runs cost more than the rewrites saved: the scale model's preload took 122 s against 109 s.
Since loads use our own table reader, it takes 91, 77 and 93 s against 115 and 96 s, and writes 13 to 15 GB per server instead of 19 to 20.
The latency at 100,000 ops/s is about the same.

## 16 GB per server

Three servers of 4 GiB run on separate virtual machines with four cores and 24 GB of disk, started with `benchmarks/fleet/machine`. The
network takes about 1.3 of those cores, and has a p99 above 5 ms by itself. The workload is `peak.json` with 26 times the keys, 21 GB of raw
entries in 12 partitions, and one more service whose keys expire after 60 s. `sample_server.py` runs beside each server, and `report_server.py` prints its output.

### The preload

A second client writes small values meanwhile. A preload in the order of the services mixes the effects of size and of type, so
the later runs have 13 equal rounds (`rushkv bench --preload --machine-count 13 --machine-index N`).

| Build | Order | Time | First and late round | Written per server | Longest stall | Notes |
|---|---|---|---|---|---|---|
| e7d3e26 | Services | 514 s | | 50 to 62 GB | 2.8 s | It left 69 to 81 tables in level 0 |
| c38a4ce | Services | Failed at 98%, after 452 s | | | 2.9 s | `OOM`. 2% of the small writes were refused |
| c38a4ce | Rounds | 582 s | 26 and 59 s | 122 to 127 GB | 1.8 s | 1,400 CPU-seconds. The small writes had a p99 of 1 to 10 s, and 4,366 failed |
| Tiered | Rounds, on the same machines | 631 s | 26 and 86 s | 82 to 84 GB | 1.6 s once, otherwise 0.6 s | Saturated cores: 168 evictions, 89 failovers and 12 repeated copies |
| Tiered | Rounds, on other machines | 469 s | 26 and 42 s | 81 to 86 GB | 0.6 s | 870 to 1,080 CPU-seconds. The small writes had a p99 of 93 to 220 ms |

The tiered builds were shortly before the final one. They write a third less, but the only pair on the same machines does not show a faster preload.

### Steady load

| Build | Per server | Duration | Clients | Without data | Runs, or level 0 | Directory | Peak resident |
|---|---|---|---|---|---|---|---|
| c38a4ce | 28,333 ops/s | 60 min | 3.2 s; 0.5% refused | 10 / 18 | 14 to 24 | 16.3 to 18.9 GB | 3,830 MiB |
| Tiered | 28,333 ops/s | 18 min | 45 / 59 | 9.4 / 17 | 8 to 12 | 16.3 to 18.2 GB | 3,729 MiB |
| Tiered | 2,833 ops/s | 10 min | 9.1 / 18 | 7.0 / 13 | 7 to 12 | 15.2 to 15.9 GB | 1.4 GiB |

No reply was wrong. In the servers' own histograms, the tiered read p99 was at most 4 ms at the lower rate, and 4 to 25 ms at the higher one.
The write p99 at the lower rate was at most 25 ms, with the network between the replicas. The key count was flat in the hour. In the 18 minutes, the
sweep was still speeding up, at 130 keys per second.

An hour at the lower rate was started with c38a4ce on the directories of e7d3e26, and failed. Their level 0 of 10 GB never fitted into the free space,
and grew from 81 to 193 tables. The tiered build converted those directories, which took 20 minutes on the slowest server. `admin verify` then
found identical replicas, as it did after a fresh preload.

One server restarts in 1.1 s, the whole cluster in 1.2 to 1.8 s, and the first start on a leveled tree takes 1.5 to 2.9 s.

## What became worse

- `admin verify` of 2,048 partitions under load takes 14 to 23 s instead of 3 to 7 s. Its checkpoints, five per second, each add a run to every shard, up to 27.
  Compaction then takes the spare CPU time: in 9 s, one server's compactions ran for 3.1 s, and its digest jobs ran for 0.9 s and waited for 27 s in total.
  We first blamed the rate limits. But against 21 s, it took 19 s without the minimum rate of compaction, and 18 s with small checkpoints exempt
  from the debt, one run each. Fewer checkpoints, each with more digests, were not tried.
- With three servers on five cores, `peak.json` at 300,000 ops/s had a read p99 of 21 to 686 ms in 6 of 21 runs, against 0 of 12 for c38a4ce. On six
  cores it was 0 of 7. The builds differ in more than compaction, and the cause was not isolated.
