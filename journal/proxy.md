# The proxy

**Problem.** Give any Redis library exactly-once retry and fast failover, for under 0.2 ms at p50. All figures are from a
32-core machine shared with other jobs, at a load average of 50 to 75.

## Threads

A bare loopback round trip between sleeping threads took 0.17 ms at p50 on this machine when it was nearly idle, so the
extra network hop alone uses most of the budget, and a hand-over between threads does not fit. Each proxy thread runs
its own native clients.

Read p50 at 5,000 ops/s, unpipelined, in five alternating pairs of runs:

| Direct, ms | Through the proxy, ms |
|---|---|
| 0.198, 0.181, 0.200, 0.198, 0.253 | 0.282, 0.363, 0.342, 0.357, 0.963 |

Four pairs add 0.08 to 0.18 ms. The fifth added 0.71 ms, in a run whose p99 was 175 ms.

## Order

Native calls are unordered, and a Redis connection is ordered. Sending one command at a time would make a pipeline of 100
writes cost 100 commits. Only commands on the same slot wait for each other, which is no weaker than a cluster client's
pipeline for any one key.

The first version stopped reading the pipeline at the first conflict. With Zipf keys a hot key recurs every few dozen
commands, and the proxy saturated at 102,000 to 126,000 ops/s on 16 connections while using 1.2 cores. Now only the
conflicting command is deferred. In alternating runs under heavier contention for cores, throughput was 32,000, 30,000 and
32,000 ops/s before, and 31,000, 39,000 and 47,000 after. Not tried: merging consecutive commands on one slot into one
transaction, which would help pipelines on a single key. [Batches](proxy-pipelining.md) later replaced this scheme.

## Cluster-wide commands

Asking each server for `SCAN` or `DBSIZE` skips or repeats partitions that move in between, silently. The proxy addresses
partitions instead (`RKV.PARTITION`), so redirects and retries apply as for any call. A full scan costs at least one round
trip per partition.

## Django

`set_many` is a `MULTI` with an `MSET` across slots, which cannot be atomic. Splitting it silently would break the promise
of atomicity for other users, and refusing it breaks Django, so splitting is a switch: `--allow-non-atomic`.
