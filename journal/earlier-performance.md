# The performance of earlier builds

These figures precede [the table reader](table-reader.md), [reserved cores](core-reservation.md) and size-tiered compaction.
The current ones are in [the manual](../docs/results/performance.md).

All figures are measured, with validated replies, on a 32-vCPU AMD EPYC virtual machine with 125 GiB, loopback, and one disk
with ext4 and no journal. Servers and managers share 9 cores, and the generator uses 7 others. The disk's interrupts, and with
io_uring its flush requests, run on another core. Cells give the range of three runs unless they say otherwise, and latencies
are in milliseconds. `baseline` is commit 1c20906, the first complete version; its runs and Valkey's alternated with the others.

## Default settings

Commit 55e9c78, alternating with release e7d3e26, with six servers, as root. Each run starts right after its preload and lasts 20 s.
`peak-10x.json` is `workloads/peak.json` with ten times the keys: 3.3 GB per server, all in the page cache. Cells list each run.

```sh
benchmarks/throughput.py --warmup 2 --rates 850000:20
benchmarks/throughput.py --warmup 5 --rates 200000:20 --memory 1GiB --workload peak-10x.json
```

| Workload | Build | Read p99 | Write p99 | Cores |
|---|---|---|---|---|
| `peak.json`, 850,000 ops/s | 55e9c78 | 1.5, 1.3, 1.4 | 4.9, 4.8, 4.7 | 7.5-7.6 |
| | e7d3e26 | 1.3, 1.4, 1.4 | 5.7, 6.4, 5.9 | 7.3-7.4 |
| `peak-10x.json`, 200,000 ops/s | 55e9c78 | **16**, 2.0, 3.3 | **19, 49, 10** | 8.1-8.6 |
| | e7d3e26 | 491, failed requests, 1,224 | 515, failed requests, 1,247 | 8.5-8.6 |

The whole run of `peak-10x.json` takes 168 to 176 s instead of 134 to 157 s, because the preload now waits for its compactions. It saturates
the cores, and the runs counted 23,000 to 33,000 partition evictions, against 133 to 1,073. One had 98 failovers.

### Write overload

Three servers of 1 GiB on five cores are preloaded with 3.3 GB each, beside 2,000 small writes per second (the method of
`benchmarks/write_overload.py`). In three of four runs, the small writes had a p99 of 1.2 to 1.5 s, and no partition stalled for more than 1.8 s.
In the fourth, their client refused 2% of them. One run of e7d3e26 had 2.3 and 2.7 s. These runs, and one with
[15 GB per server](compaction-debt.md#15-gb-per-server), used builds shortly before 55e9c78.

### Full disks

`benchmarks/full_disk.py`, one run with a tmpfs of 600 MiB per server: writes are refused after 195 MiB of values. A server restarts in 0.3 s
with no free byte. 18 s after all keys are deleted, their space is free and writes work.

## Targets

The following sections were measured on earlier commits, with `loop-cpu` and `io-uring` (`--tuning both`) unless they say otherwise.

| Target | Measured | Result |
|---|---|---|
| 850,000 ops/s for 60 s, read and write p99 under 5 | 1.1-1.8 and 3.3-5.4, in twelve runs | Met in ten, with the two options |
| Twice the rate of durable Valkey at p99 under 5 | Valkey's write p99 is above 5 at every tested rate, from 30,000 | Met |
| Twice the rate of volatile Valkey at p99 under 5 | Both hold 850,000, and neither holds the next step | **Missed** |
| At a quarter of the rate: p99 under 0.5 and 2.5, p99.9 under 5 | 0.46-0.51 and 1.5-1.9; write p99.9 5.1-7.6 | **Partly met** |
| One key serves 300,000 reads/s | p99 0.34-0.36 | Met |
| One partition takes 100,000 writes/s | p99 3.5-4.3 | Met |
| Data five times the memory: p99 under 5 at 10,000 ops/s per server; within `--memory` | Five of six runs for reads, two of six for writes; 104-106 of 128 MiB | **Partly met** |
| An inbox of a million costs at most twice one of 30 | Appends 19-24 against 16-22 µs; pages 4.6-5.7 against 4.6-6.8 | Met |
| No stall from a huge delete, a trim or mass expiry | Slowest PING 0.7-4.0 | Met |
| An idle server: under 1% of a core and 50 MB | 0.93-1.17% and 31 MB, with 12 servers (`benchmarks/idle_server.py`, commit 171f418) | **Missed** narrowly for CPU |
| A redirect within 1 s of a restart | 53-71 ms, in the same runs | Met |
| The outage targets at 70% of the rate | See [high load](../docs/results/outages.md) | **Missed** |
| The proxy adds under 0.2 at p50 | 0.05-0.14 for reads at 5,000 ops/s (`benchmarks/proxy_latency.py`, commit e5b8fd4) | Met |

## The peak workload

Commit 2731f57, with six servers of 4 GiB. Each line starts a new cluster and preloads it.

```sh
benchmarks/throughput.py --warmup 2 --tuning both --rates 850000:60
benchmarks/throughput.py --warmup 2 --tuning both --rates 212000:15 1000000:15 1150000:10
benchmarks/throughput.py --warmup 2 --tuning both --system valkey-durable --servers 3 --rates 30000:6 120000:6 240000:6
benchmarks/throughput.py --warmup 2 --tuning both --system valkey-volatile --servers 6 --rates 850000:6 1100000:6 1400000:6
```

| System | ops/s | Seconds | Read p50 | Read p99 | Write p50 | Write p99 | Write p99.9 |
|---|---|---|---|---|---|---|---|
| RushKV | 212,000 | 15 | 0.23-0.26 | 0.46-0.51 | 0.92-1.0 | 1.5-1.9 | 5.1-7.6 |
| RushKV | 850,000 | 60 | 0.42-0.49 | 1.2-1.6 | 1.7-2.2 | 3.6-4.8 | 6.0-11 |
| RushKV, commit 171f418 | 850,000 | 60 | 0.43-0.48 | 1.1-1.2 | 1.7-2.0 | 3.3-3.7 | 4.5-6.6 |
| RushKV, commit fadde0a | 850,000 | 60 | 0.42-0.51 | 1.1-1.7 | 1.6-2.4 | 3.4-5.4 | 6.0-11 |
| RushKV, commit a7310ea | 850,000 | 60 | 0.39-0.42 | 1.2-1.8 | 1.5-1.7 | 3.6-5.1 | 5.5-13 |
| RushKV | 1,000,000 | 15 | 0.52-0.65 | 1.8-3.0 | 2.4-3.1 | 5.3-6.7 | 9.0-9.9 |
| RushKV | 1,150,000 | 10 | 0.57-0.91 | 4.2-7.0 | 2.6-4.3 | 7.7-11 | 12-24 |
| `baseline` | 850,000 | 60 | 0.59-1.0 | 289-788 | 4.2-6.4 | 293-795 | 562-1,088 |
| Valkey durable | 30,000 | 6 | 0.59-0.77 | 1.5-1.8 | 2.8-3.2 | 5.1-5.5 | 6.4-6.8 |
| Valkey durable | 120,000 | 6 | 1.3-1.6 | 2.4-2.8 | 3.9-5.0 | 6.2-7.2 | 7.9-8.6 |
| Valkey durable | 240,000 | 6 | 1.4-2.3 | 2.6-6.1 | 4.4-7.5 | 7.1-20 | 7.9-28 |
| Valkey volatile | 850,000 | 6 | 0.32-0.49 | 1.2-5.4 | 0.32-0.49 | 1.2-5.4 | 3.4-30 |
| Valkey volatile | 1,100,000 | 6 | 0.47-1.1 | 132-283 | 0.48-1.1 | 132-283 | 171-311 |

Each Valkey primary has its own core and two replicas. Durable Valkey syncs three disks and never rewrites its log. Volatile
Valkey can lose acknowledged writes.

At 850,000 ops/s RushKV uses 7.0 to 7.3 cores, and had no failover. One of the twelve runs counted 1,246 partition evictions, preload included,
and the others none. The event loops take six of them: about half
for requests, and half for socket calls, whose share shrinks as batches grow. Checkpoints take 0.5 cores and compaction 0.4.

### Thirty minutes

One run at 850,000 ops/s with both options (commit 2c88bc7), while other work kept the machine's other 16 cores busy.

| Figure | Measured |
|---|---|
| Read and write p99 | 3.3 and **10.0** |
| Failovers; partition evictions, preload included | 0; 3,776 |
| Failed requests; longest request | 0 of 1.5 billion; 185 |
| CPU | 8.2 cores. Compaction takes more as the data grows |

## Other traffic

Commit 2731f57, `benchmarks/traffic_patterns.py --tuning none PATTERN`. Each run is 5 s long and starts 1 s after the preload, while
its checkpoints still run. Goodput is from 2 s of overload, in thousands of ops/s.

| Pattern | ops/s | Read p99 | `baseline` | Write p99 | `baseline` | Goodput | `baseline` |
|---|---|---|---|---|---|---|---|
| `flat` | 400,000 | 0.96-1.4 | 18-24 | 4.9-6.7 | 30-32 | 1,606-1,722 | 894-1,027 |
| `skewed` (Zipf 1.3) | 400,000 | 1.1-1.3 | 2.0-2.6 | 3.9-5.4 | 8.3-10 | 1,525-2,101 | 1,135-1,566 |
| `write-heavy` (90%) | 200,000 | 1.2-1.4 | 2.2-13 | 4.2-5.3 | 15-29 | 497-601 | 383-481 |
| `large-values` (16-64 KiB) | 10,000 | 0.62-0.72 | 0.62-0.82 | 2.7-3.0 | 4.4-7.4 | 52-79 | 35-45 |
| `large-pages` (500 members) | 30,000 | 0.65-0.70 | 0.59-0.85 | 2.2-2.5 | 2.0-3.1 | 157-193 | 160-185 |
| `unpipelined` (1,000 stock connections) | 100,000 | **1.1-91** | 0.88-1.4 | **6.4-105** | 2.4-4.0 | 304-347 | 265-317 |
| `connections` (10,000) | 100,000 | 1.1-2.3 | 1.1-1.3 | 3.0-10 | 3.3-3.6 | 227-282 | 220-320 |
| `hot-key` (commit 171f418) | 300,000 | 0.34-0.36 | 0.32-0.43 | | | 1,972-2,084 | 1,985-2,225 |
| `hot-partition` | 100,000 | | | 3.5-4.3 | 2.4-4.1 | 211-235 | 206-255 |

The bold cells are worse than in `baseline`; [the journal](throughput.md#other-traffic) has the cause. TLS adds
0.02-0.06 to the read p50 at 400,000 ops/s (commit e5b8fd4, patterns `plaintext` and `tls`).

## Data larger than memory

`benchmarks/cold_reads.py --duration 20 --tuning both`, with flat access to 640-730 MiB of tables, `--memory 128MiB`, `--direct-io` and both options.
Other work ran on the machine's other 16 cores. No request failed. Cells list each run.

| Setup | Read p99 | Write p99 | p99 of cached reads, alone | Beside the cold load |
|---|---|---|---|---|
| One primary, 10,000 ops/s (`--partitions 1`) | 1.1, 1.2, 2.2 | 2.3, 2.5, 7.2 | 0.30-0.40 | 0.36-0.66 |
| Three primaries on one disk, 30,000 ops/s | 1.9, 2.3, 75 | 5.1, 7.2, 102 | 0.30-0.37; third run 4.0 | 0.36-0.46; third run 19 |

A cache miss costs 1.1 to 1.5 reads of the disk. It serves about 52,000 per second, and the three primaries use 85% of that.

## Large collections

`benchmarks/large_collections.py --rounds 3`, also beside other work. The figure is the slowest PING of another connection.

| During | Milliseconds |
|---|---|
| A trim of 250,000 members | 0.9-1.8 |
| `RENAME` of a million fields | 1.1-3.2 |
| `HGETALL` of a million fields | 1.0-1.5 |
| `SUNIONSTORE` of large sets | 0.7-1.3 |
| Mass expiry, two runs | 1.4, 4.0 |

An inbox of 100,000 that is appended to and trimmed 300,000 times costs 16-29 µs per command, at the end as at the start
(`--rounds 30 --size 100000`).

## Release 0.2.0

Measured with `--lease-period 40` on an idle 32-vCPU AMD EPYC virtual machine. Six servers and three managers shared 9 cores, and the generator used 7 others. Latencies are in milliseconds.

### 0.2.0: Cached data

`benchmarks/throughput.py --warmup 2 --rates 850000:20` runs `workloads/peak.json` with 4 GiB per server.

| Client | ops/s | Runs | Read p99 | Write p99 | Cores |
|---|---|---|---|---|---|
| Native | 850,000 | 10 | 1.1 to 2.2, and once **9.9** | 3.3, 3.7, 3.9, 4.3, 4.4, 4.5, **5.1, 5.3, 5.5, 13** | 6.7 to 7.0 |
| Redis protocol (`--bench-options=--stock --memory 1GiB`), 15 s | 850,000 | 1 | **6.8** | **7.0** | 8.1 |
| The same, for 8 s afterwards | 600,000 | 1 | 2.6 | 2.8 | 7.0 |

A Redis connection answers in order, so its reads wait for the writes before them.

### 0.2.0: Data larger than memory

`workloads/peak-10x.json` has 3.3 GB per server. A sixth to a fifth of its requests miss the cache.

```sh
benchmarks/throughput.py --memory 1GiB --workload workloads/peak-10x.json --rates 800000:14 300000:8 500000:8
benchmarks/throughput.py --system kvrocks --workload workloads/peak-10x.json --warmup 2 \
    --rates 5000:6 10000:6 25000:6 50000:6 100000:6 200000:5
```

| System | ops/s | Read p99 | Write p99 | Cores |
|---|---|---|---|---|
| RushKV, three runs | 300,000 | 2.4, 3.5, 2.3 | 4.7, **6.0**, 4.1 | 8.5 to 8.7 |
| | 500,000 | **145, 31, 9.2** | **144, 34, 12** | 8.7 to 8.9 |
| | At most 709,000, 620,000, 688,000 | Overload | Overload | 8.8 to 8.9 |
| Kvrocks 2.14, one run | 5,000 to 25,000 | 34 to 101 | 49 to 109 | 7.2 to 9.0 |
| | 50,000 | 11 | 13 | 6.7 |
| | At most 68,000 | Seconds | Seconds | 6.0 |

RushKV's runs share one preload, of 107 s on 11 cores. Each starts 4 s after a restart with an empty cache. In one, 882 requests failed at 500,000 ops/s.

Kvrocks runs as two primaries and four asynchronous replicas that sync each write, with caches and buffers of about 1 GiB each. It is preloaded without syncs,
in 249 s, and then restarted. Its lowest rates ran first, while its cores were still busy, so a rested Kvrocks may do better at them.

The following are single runs of 15 s, with `--memory 256MiB --warmup 1`.

| Workload | Contents | Data per server | ops/s | Read p99 | Write p99 |
|---|---|---|---|---|---|
| `documents.json` | Strings of 2 to 12 kB, and hashes of 60 fields | 1.1 GB | 15,000 | 0.85 | 3.1 |
| `timelines.json` | Collections of 1,000 to 2,000 members | 0.4 GB | 40,000 | 0.96 | 2.7 |
| `tokens.json` | Small strings, most with a TTL of 20 s; 58% writes | 0.3 GB | 70,000 | 1.0 | 3.2 |

### 0.2.0: Other traffic

`benchmarks/traffic_patterns.py PATTERN`, one run of 5 s each. Goodput is from 2 s of overload.

| Pattern | ops/s | Read p99 | Write p99 | Goodput, ops/s |
|---|---|---|---|---|
| `flat` | 400,000 | 0.76 | 2.6 | 1,334,000 |
| `write-heavy` (90%) | 200,000 | 0.72 | 3.3 | 691,000 |
| `large-values` (16 to 64 KiB) | 10,000 | 0.77 | 3.0 | 59,000 |
| `large-pages` (500 members) | 30,000 | 0.53 | 2.2 | 291,000 |
| `unpipelined` (1,000 Redis connections) | 100,000 | 0.75 | **5.8** | 369,000 |
