# The log's format and write path

**Problem.** Every write waits for three log syncs, so a sync must be as cheap as the disk allows. Recovery must
also tell a torn tail, which is harmless, from lost synced data, which disqualifies a store as a witness.

## Write path

Measured with a small C program: 1,000 appends per cell, three alternating runs, ext4 on a virtual disk that other
work shared. Ranges cover the three runs. Times are in µs per batch.

| Method | 4 KiB: CPU | 4 KiB: p50 | 32 KiB: CPU | 32 KiB: p50 |
|---|---|---|---|---|
| Growing file, `fdatasync` | 93-166 | 241-510 | 159-214 | 454-635 |
| Pre-written in 1 MiB chunks, `fdatasync` | 54-100 | 125-242 | 58-102 | 143-274 |
| Pre-written in 4 KiB chunks, `fdatasync` | 48-54 | 137-164 | 83-99 | 227-285 |
| Pre-written, `O_DIRECT`, `fdatasync` | 38-47 | 108-140 | 52-62 | 156-196 |
| Pre-written, `O_DIRECT` and `O_DSYNC` | 46-53 | 115-153 | 50-62 | 162-216 |

- Pre-writing alone halves both figures. `O_DSYNC` saves a system call and nothing measurable, so the `Disk` trait
  keeps its separate write and sync.
- The cost hardly depends on the size. A log that syncs 4,000 times a second spends a fifth of a core, so the number
  of batches matters more than anything in this table.
- Direct I/O on whole clusters: two 3-server clusters ran at the same time at 30,000 ops/s. The log threads used
  2.1, 4.4 and 1.9 CPU-seconds with it, against 2.5, 5.3 and 2.1 without: 10-17% less. Write p50 was 10.7, 1.7 and
  8.8 ms against 11.1, 1.9 and 14.4 ms, on a machine with a load average of 35-47.
- An earlier comparison ran the two builds one after the other, and direct I/O lost all three times (write p50 8.8,
  5.4 and 3.3 ms against 1.9, 2.4 and 2.5 ms). Cached reads, which touch no disk, were slower too, so the likely
  cause was other load on the pinned cores. It has not been repeated on a quiet machine.

Direct I/O stayed, also because it keeps the log out of the page cache.

## Finding the next segment

| Option | Why not |
|---|---|
| Rename a recycled file to its sequence number | A directory sync per segment, and a missing last segment looks like the end of the log |
| Read every file and sort the batches | The same blind spot, and two passes |
| **Each batch names its successor's segment** | Chosen. The successor's size is unknown at that moment, so a large batch may extend its file, at the price of one slow sync |

With the chain, a write never waits for the background lane: without a spare, the current segment grows. Segment ids
are random. With counting ids, a restart could recreate a missing segment under its old name, and a second restart
would then see an intact, shorter log.

Segments start at 256 KiB and double up to 8 MiB, and the number of spares follows the recent demand. An idle
server's whole data directory measured 820 KiB.

## Damage to the last batch

A later valid batch proves that an invalid one had been synced. The last batch has no successor, so a bit flip in it
is indistinguishable from a torn write. After 100 ms of idle time the log therefore writes an empty batch. What
remains undetectable is damage to the last batch when a crash follows it within 100 ms, and a file
that reverts to older contents. Replication treats both like an old disk.

## What the property tests found

Seed 161 reported damage after an ordinary power failure. A batch had extended its segment; the payload reached the
disk and the zero padding did not. The batch was valid, its successor's offset lay beyond the end of the file, and
replay took that for a truncated file. The check now rounds the file length up to a sector. After the fix, 100,000
seeds of both property tests passed.
