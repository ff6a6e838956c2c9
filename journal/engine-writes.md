# Engine writes: table ingestion

## Problem

A checkpoint is one sorted batch of tens of megabytes that must be atomic and durable. Three replicas pay for it, so its
CPU cost counts three times in the budget of 10 µs per request.

## Options

1. Write the batch to the memtable with the write-ahead log off and insertion hints on, then flush.
2. Write it with `SstFileWriter`, and ingest the file by hard link.

Measured with `examples/engine_writes.rs` of the commit "Compare table ingestion with memtable writes": 24 batches of
about 146,000 keys out of 3 million, 40-byte keys, 160 incompressible bytes per value. CPU is that of the whole process,
with the compaction that ran until 4 s after the last batch. The runs alternated on a shared AMD EPYC virtual machine.

| Option | CPU ns per operation | Milliseconds per batch |
|---|---|---|
| Memtable and flush | 2,838, 3,341, 3,109 | 196, 240, 236 |
| Ingestion | 1,395, 1,392, 1,842 | 82, 95, 117 |

Ingestion needs half the CPU and no memtable memory. A failed batch also leaves nothing behind, whereas a batch whose
flush ran out of space would stay visible in the memtable. The known drawback, that ingestion blocks other writers for an
fsync, does not apply: there is no other writer.

## Consequences

- A range deletion does not cover the point operations of its own file, which is the order that `WriteBatch` promises.
- Ingestion bypasses the write stalls of RocksDB. The engine waits up to 2 s when level 0 has 32 files.
- After a crash, the staging name may still be a hard link to a live table. It is unlinked, never truncated.
- Full disk, measured once on a 120 MB tmpfs: in six rounds of filling it, every refused batch reported `NoSpace` and was
  absent, and the first write after space returned succeeded. No committed test covers this, because it needs a mount.

Not compared: universal compaction, other level-0 triggers, and tables without compression.
