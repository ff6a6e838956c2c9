# Change feed

**Problem.** The log ended at each checkpoint, so no change could leave the cluster. A feed, a continuous backup and a standby all need "the committed entries of a partition after a cursor", on whichever
server is the primary later.

## Where the log is retained

| Option | Verdict |
|---|---|
| Keep the segments of the shared log | One busy partition decides the retention of all, a read scans all partitions, and a new replica has no history |
| A file per partition | Needs its own copy protocol, and is not atomic with the data |
| **Blocks in the engine, under the replica's prefix, written by the checkpoint** | Chosen. Copies, deletions and crashes need no new code. Only the digest must skip them |

A small index of *marks*, about one per eighth of the bounds, lets a trim be one range deletion without reading a block. A cluster that never had the policy runs none of this.

## Protocol

| Option | Verdict |
|---|---|
| One request per partition | 2,048 outstanding requests per consumer |
| One request with all cursors | With 700 partitions per server and a reply every 2 ms, the cursors outweigh the writes |
| **Subscriptions that end with the connection, and one outstanding request** | Chosen. A stopped consumer has no request, so nothing is read or buffered for it |

A consumer needs no routes. It is connected to every server anyway, each server announces its promotions, and the latest epoch wins. A frozen primary thus costs no timeout.

Servers join fragments, remove hidden keys and filter by prefix and permission, but send mutations. The consumer builds the events, which costs it 5 to 7 µs each with JSON (measured).

## Cursors

The first cursor was the recovery epoch and the entry id, as the design note proposed. A test with a rollback of all disks showed that both repeat: the feed skipped 100 writes without a gap, and the archive
would have joined two histories. The simulator missed it, because its consumer started after the rollback phase.

| Option | Verdict |
|---|---|
| A hash of the entry | The first entry of an epoch is empty, and the entry of an idle cursor may be trimmed |
| A hash chain over all entries | Work on every write, also while the feed is off |
| **The point of the primary's map** | Chosen. An epoch can repeat only in a revision with another term id |

A point beyond the server's map is from a successor or from another history. A confirmation of the primary after the subscription decides which.

Any forced recovery is a gap, even if the cursor's entry has survived, because a salvage removes slots without an entry.

## Measurements

Three servers, their managers, the load generator and the consumer on eight cores of a busy machine; `peak.json` at 150,000 ops/s; alternating runs of 18 s.

| | Off | On, with one consumer of all keys |
|---|---|---|
| Server CPU per operation, µs | 23.2, 21.7, 20.5 | 21.8, 22.1, 22.5 |
| Write p99, ms | 59.3, 5.0, 6.2 | 4.6, 7.9, 5.3 |
| From the execution of a write to the consumer's output, p99, ms | | 6.6, 9.8, 6.7 |

The means differ by 1.4%, and by 5% without the first run, which followed the preload. So these runs neither show nor refute a cost of at most 3%. They also do not show the compaction of an hour of log.

With five servers, 2,048 partitions and 700 writes/s, the time from an acknowledgement to its event was at most 8 ms in the 2 s after a freeze and after a kill (measured, one run each).

## The cost at saturation (f61113cd)

`benchmarks/recovery.py feed --servers 3 --rate 900000 --duration 4 --repeats 7`, with the servers on five cores and a shared disk. Measured; each cell has the median and the range.

| | Off | Retained | With a consumer of all keys |
|---|---|---|---|
| Goodput, thousands of ops/s | 775 (469 to 864) | 644 (551 to 823) | 714 (526 to 808) |
| Checkpoint threads, µs per operation | 0.78 (0.65 to 1.10) | 1.10 (0.74 to 1.23) | 1.06 (0.87 to 1.34) |
| Compaction threads, µs per operation | 1.14 (0.90 to 1.97) | 1.13 (0.75 to 1.82) | 1.07 (1.00 to 1.33) |

The target of 3% is missed. The goodput is too noisy to say by how much: the best runs differ by 5 and 6%, and the medians by 17 and 8%. The checkpoints' 0.3 µs are 5% of the 6.2 µs per operation, and
the consumer adds nothing that these runs can show. One cluster alternates between the states, so compactions of the retained log also fall into the runs without it.

What stands in the way is the second copy: each replica writes every payload to the log, and again to a table. Only retaining the log's segments avoids that, and the first table has the reasons against it. Nothing was changed.

## Independent audit

`tests/audit/recovery_audit.py restores` rebuilds every key from the events, and compares it with what the writer read after each write. Across kills, freezes, a restart of all servers, a drain and restarts of the consumer, each write
appeared once and in order, also for a user with a key prefix.

Its writers have one request in flight. A pipeline of 20 `INCR` through the proxy is one write with one event, and `RPUSH` with `LPOP` yields only a deletion. A direct connection yields each. The guide now says so.
