# Continuous backup and restore to a point in time

**Problem.** A backup was a full copy through one machine, and a restore needed an empty cluster. Nothing could undo a deletion.

## Archive

| Decision | Alternative, and why not |
|---|---|
| The uploader is part of the server, and calls the store from jobs | A client of the feed would need credentials on every server, and a second copy of each byte through a socket |
| A snapshot is one engine snapshot | The design note's pages of different versions pin no garbage, but are valid only after a replay to the highest of them. A snapshot is held for about three minutes per 1.5 GB |
| Objects hold whole writes of user keys | Raw entries would tie the archive to fragments and payload formats, and hold the exactly-once records |
| Each uninterrupted log is a *generation* | With entry ids alone, a restore to a time before a rollback could follow the new history from a common entry |
| One progress object per server dates the logs of idle partitions | Logging the time in each idle partition costs 2,048 entries and requests per interval for ever |
| Progress needs a confirmed primary | Otherwise a deposed one calls the archive complete. That planted bug is caught in 78 seeds |
| A snapshot is dated when it is taken | By its last write, the empty partition after a forced recovery has the time 0: it would expire the whole earlier generation at once |
| A later snapshot waits until the log is uploaded through its cursor | A new primary continues the log from the latest snapshot, so the writes before it were a gap, of which no alert told |
| Pruning decides per generation | A deposed primary can start a later generation that nobody continues, which must not expire the live one |

## Restore

| Option | Verdict |
|---|---|
| Log the pages and the writes physically in the target | Not built. It is the cheapest, and what a standby needs. But it needs a mode without a cache, equal partitions, a version offset, and a second path for a few keys |
| Merge the snapshot and the log in memory | The log can be as large as the partition, and passes by slot are quadratic |
| **Rebuild in a temporary engine, and write ordinary commands** | Chosen. One path serves a cluster of any size, partitions, a prefix and a hash key, and no server code changes |

The price is CPU time. The target was 30 s per GB.

## Measurements

Three servers, their managers and the tools on eight cores of a busy machine; `peak.json` with 1.3 million keys, which are 0.63 GB as commands and 0.48 GB in the archive.

| | Result |
|---|---|
| Restore, two runs | 12.2 and 13.4 s. Per GB, 90 and 92 CPU-s on the servers, with the following 12 s, and 36 and 39 in the tool |
| Restore of a hash key without keys, from a partition of 15 MB | 0.4 and 0.5 s |
| Age of the restorable end, under load and across a kill | At most 10.1 s in both runs; 12.7 s with 2,048 mostly idle partitions |
| Read and write p99 in ms at 100,000 ops/s, archive off | 2.6 and 6.1; 6.3 and 10.4; 1.5 and 3.3 |
| The same during the first snapshots, four at a time per server, to the log's disk | 6.9 and 12.6; 5.0 and 10.2; 4.1 and 7.2 |
| Archive off, second series | 3.2 and 6.8; 2.1 and 4.3; 1.3 and 3.1 |
| During the first snapshots, one at a time, to tmpfs | 4.2 and 10.4; 2.1 and 6.1; 2.5 and 5.5 |

The second series changed two things, so it does not show the gain of either. Both miss the target of 10% more p99: all servers took snapshots at once, on cores that they shared with the load.
Uploads now run at idle priority, and later snapshots at a quarter of the rate. Their effect on p99 is not measured. Pacing by latency, as for copies, was not tried.

With 2,048 partitions, restores to 50 ms after a freeze and after a kill had every acknowledged write of a recorded history, in order, and no later one. Each took 14 to 15 s, nearly all for the
temporary engines and the listings.

## Failures

The first lock file with `object_store` changed the features of `syn`, which made every checkout compile RocksDB again. Version 1.1 of `idna_adapter` avoids that.

## The p99 during snapshots, and the lag (f61113cd)

`benchmarks/recovery.py snapshot` alternates runs of 5 to 6 s with and without the archive, while the log is retained in both. All servers take their first snapshots at once, at 32 MB/s each. Measured medians in ms, with ranges:

| Setup | Read p99 off | During | Write p99 off | During |
|---|---|---|---|---|
| 6 servers on 9 cores, 300,000 ops/s, archive on the log's disk, 6 pairs | 2.4 (1.3 to failed) | 5.9 (2.3 to 40) | 4.4 (3.6 to failed) | 19 (6.6 to 76) |
| 3 servers on 11 cores, 150,000 ops/s, archive on the log's disk, 10 pairs | 1.46 (0.66 to 32) | 1.48 (0.80 to 32) | 6.8 (3.7 to 40) | 8.8 (4.8 to 54) |
| The same, archive in tmpfs, 10 pairs | 0.95 (0.74 to 1.6) | 1.02 (0.74 to 3.9) | 2.9 (2.1 to 9.7) | 3.4 (1.8 to 7.2) |

Writes miss the target of 10% in all three. The uploads take about 0.3 cores per server, and the rise is smallest with spare cores and a store that does not share the log's disk. In that setup the snapshot
was the slower run in 6 of 10 pairs, so the noise exceeds the effect, and a lower rate could not have been validated. Later snapshots run at a quarter of the rate, and were not measured.

`benchmarks/recovery.py lag` had four servers and 30,000 writes/s on saturated cores, where 3% of the writes failed. The restorable end was at most 12.0 s old without a fault, 10.9 to 12.1 s across three kills, and 10.8 to 11.1 s across three freezes.

## Independent audit

`tests/audit/recovery_audit.py restores` records the contents of each key after each write. A restore must have every write that was acknowledged before its time, none that started later, and exactly the recorded contents:
values, deadlines of keys and fields, bitmaps, HyperLogLog bytes, and streams with their groups, consumers and pending entries. The times lie within and between faults.

Four runs, two on a directory and two on MinIO, made 13 restores into a cluster with other partitions, and restored a prefix, a hash key and everything into the running source. One resumed a killed restore. None had a violation.
The only finding was in the [archive of a standby](standby.md#the-feed-and-the-archive-of-a-standby).
