# Backup

## Problem

A backup must be online, consistent per partition, and restorable to other numbers of servers and partitions. Storage is
write-behind, so an engine snapshot lacks the last seconds of acknowledged writes.

## Contents of the files

Only the last option was built.

| Option | Assessment |
|---|---|
| The raw chunks of a snapshot copy | Fastest, and the reader exists. But the files would freeze the engine layout, key counts and versions belong to one partition, and a restore would need a second write path past the log |
| `SCAN` and reads from a client | Needs no server code, but splits transactions and large collections |
| Commands, produced from an engine snapshot | Independent of the layout and of the partition count. A restore is ordinary replicated writes, and Valkey reads the files too. It loses key versions, and a restore costs as much as the original writes |

## Reaching the commit point

A digest comparison logs an entry and forces a checkpoint for each partition. For 2,048 partitions read 16 at a time, that
would be at least 128 rounds of checkpoints. A backup needs no exact version, only a lower bound. So the tool first reads
every commit version under the lease, and then opens snapshots with that bound. The first request on a server triggers
one checkpoint, which covers all of its partitions. The server keeps no waiting state: it answers `TRYAGAIN`. The
replication crate needed no change.

A failover restarts the partition rather than resuming it, because no other member has a snapshot at the same version.
