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
one checkpoint, which covers all of its partitions. The server keeps no waiting state: it answers `TRYAGAIN`.

The first export labelled its snapshot with the applied version by itself, and so repeated a bug that the simulator found in
snapshot copies: after a failed checkpoint the engine may be ahead of that version. Both now use `get_snapshot_entry`.

A failover restarts the partition rather than resuming it, because no other member has a snapshot at the same version.

## Measurements

A backup of 562 MiB took about 9 CPU-seconds on the servers, and 1.3 to 2.7 s. The first backup after a preload took 30
CPU-seconds and 7.5 s, and once 26.7 s. The probable causes, which were not separated, are the compactions that were still
running, and the export's one seek per collection, which touches every uncompacted file. One merged scan over the elements
of a page of headers would remove the seeks.

With 20,000 requests per second and a server frozen in the middle, the backup ended 15 s later, the plain connection's
timeout, and no request failed.

## Speed on the peak data

Measured on the data of `rushkv bench --workload workloads/peak.json --preload`: 1.3 million keys, 562 MiB of backup files,
all in the page cache. Every process ran on 16 cores of a shared AMD EPYC machine with a load average of 50 to 70.

| Step | Runs |
|---|---|
| `backup`, six servers and 2,048 partitions | 1.3, 1.5, 1.6 and 2.7 s; 7.5 and 26.7 s right after the preload |
| `restore --check` | 0.2 s |
| `restore`, four servers and 512 partitions | 18, 20 and 26 s |
