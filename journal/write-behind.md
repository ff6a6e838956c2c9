# Applying writes late, in checkpoints

**Problem.** The peak needs 460,000 replica writes per second on 9 cores, about 900,000 engine keys per
second. At the 5 µs per key of a RocksDB memtable write with its compaction, that alone is 4.5 cores.

| Option | Why not, or why |
|---|---|
| Apply each commit to RocksDB | The cost above, and a thread hand-over per batch |
| Collections as pages, logical mutations | Point lookups only, but backups must read pages in order to apply, so they need a cache and cold reads |
| Blind physical mutations, applied in checkpoints (chosen) | Backups only copy bytes. One background job sorts and merges many seconds of writes |

The first plan held one reference-counted buffer per entry in memory. A checkpoint of 250,000 entries would
then touch 250,000 counters on the event loop, an estimated 5 to 10 ms. Entries are stored back to back in
blocks instead, and a checkpoint clones a few pointers per replica.

**Uncommitted tails go into the catalog.** Otherwise one stuck partition pins the shared log. The log is
always trimmed to the checkpoint's position.

**Installing a snapshot is a log record.** The first plan switched replicas in a checkpoint, which forces a
checkpoint per copy and needs a state in which the replica accepts nothing. A log record orders the switch
with the appends that follow it.

**Snapshots use engine snapshots.** Blind mutations would allow a fuzzy scan of the live engine followed by
a replay, but the replica could then be installed only after the replay had passed the end of the scan.

**A learner gets no live writes during a snapshot.** It would have to buffer them, and the primary already
has them in memory. The cost is that a copy restarts if those entries exceed `retained_log_bytes`.

**Digests end a checkpoint at the chosen version.** Merging a snapshot with unapplied entries would repeat
the logic of the batch builder.
