# A reserve of disk space

**Problem.** A server with a full disk was unfit. When all were, status called them down and suggested `recover --accept-data-loss`, `DEL` was
refused, a restart failed, and no partition could move. Deleted space returned only with later writes.

| Option | Why not, or why |
|---|---|
| Only a threshold of free space | Another program can use up the rest |
| Only an allocated file of the whole working space | It doubles the disk use of a small store, and once it is released, new data takes it |
| A threshold, and a file of a quarter (chosen) | The server stays fit, so reads, deletions and moves need no special case |

The primary refuses by command, before it executes, for its own disk or that of any member. `OOM` is not retried, so the caller learns the
cause at once. A native call with an earlier uncertain attempt stays uncertain, as after any refusal.

The bytes that a checkpoint deletes are estimated by reading a logarithmic sample of its deleted keys. The mean size of an entry would
miss a few large values among many small ones.

## What failed in `benchmarks/full_disk.py`

- After another program had filled the disk, an automatic compaction ran out of space. RocksDB then demands the size of the *inputs* in free
  space, also of a compaction that would write nothing, so the deleted data stayed. Automatic compactions now pause while one would not fit.
- The reserve file was released whole while the server ran. Another program took that space, and the restart failed. The file now
  shrinks gradually, grows again, and keeps its last 4 MiB for a start.
- With disks of 200 MiB, two of three restarts failed, because a quarter of the working space did not hold the log. The file now does. Four of four
  restarts without a free byte then took 0.2 to 0.6 s, and writes worked 5 to 30 s after all keys were deleted.

## The planner

A server sheds replicas above 80% of its capacity and receives them up to 70%, so a replica that has moved does not move back. A random test found
endless moves while the planner ignored the bytes that were already leaving a server. These rules are tested on the planner alone, in `tests/planner/space.rs`.

Not built: a receiver that declines copies.

## Writes resume without a deletion

A tester's script fills disks of 400 MiB, and expects `OOM` for 70 more seconds before it checks the alerts. It stopped early in 3 of 4 runs of b576da35, and had passed on e7a13d44. That is no regression.
In four more runs with a sample per second (measured), three passed with `RushKVDiskFull` pending or firing. In the fourth, the release of log segments and a compaction shrank the last full server from 181 to 171 MiB.
With 230 MiB of free and reserved space, it exceeded the 228 MiB at which the level `Full` ends, and accepted writes again. Those had space, and the level stayed `Low`, which has its own alert.

The script stops filling at the first lasting refusal, so every run ends within a few MiB of that threshold. Why e7a13d44 stayed below it was not measured: the rule for the levels has not changed, but the limit of the log can now start a checkpoint earlier.
