# The copy pipeline

**Problem.** After two members of a 1.5 GB partition died, service returned in 8 to 12 s, against a promise of 10. A paced copy raised
the client p99 1.31 to 1.38 times, against a target of 1.25.

All figures are measured with 12 servers on 12 cores of a virtual machine whose other cores were busy (load average 25 to 110). The
trials are those of `benchmarks/outages.py`, on a data directory that was kept between runs. The partition had 1.55 to 1.65 GB.

## Limits

| Stage | Limit |
|---|---|
| Device, direct writes of 1 MiB; of 256 KiB | 1,450 to 1,840 MB/s; 840 to 940 (for 1 s) |
| Device through the page cache, 256 KiB in flight | 550 to 750 MB/s |
| Scan and checksum on the primary | 2.4 CPU-seconds, or 650 MB/s per thread; 3.6 from the device |
| Building tables on the learner, before | 7.8 CPU-seconds on one thread, or 200 MB/s |
| The same without the page cache and without a batch for the whole piece | 3.9 CPU-seconds |
| Event loop of the learner | 0.9 CPU-seconds |
| Detection by the manager | 0.9 s before the copy starts |

The learner's one writer thread was the limit. It copied each piece into a batch, RocksDB wrote the table into a file in memory, and
the kernel copied that into the page cache.

## An urgent copy

| Change (100,000 ops/s, one trial each) | Serving after |
|---|---|
| None | 10.2 s |
| Direct writes, a batch per chunk, and reads of 32 chunks | 7.4 s |
| Three writers through the page cache instead | 5.8 s, with 6.5 CPU-seconds |
| Three direct writers | 5.6 s, with 4.1 CPU-seconds |

The single reader was then the limit, above all when its tables were not in the page cache. That is the normal state of a backup's
data in production.

| Readers (4,000 ops/s) | The copy alone, from the page cache | From the device |
|---|---|---|
| One | 3.4 s | 5.9 and 8.9 s |
| Three | 2.6 and 2.5 s | 3.7 and 3.4 s |

Independent streams for a few large key ranges would have changed the wire format. The primary instead bisects the key space by
size estimates into segments of at most 4 MiB, reads the next three, and sends their chunks in order. Doubling the window changed
nothing (2.6 against 2.5 s), so it stays at eight chunks. We did not find what keeps 640 MB/s below the device's limit. Sending table
files as they are would avoid most of the CPU time, but keys contain the replica id, and a table may hold several replicas.

Imports run outside the ordered write lane, so a replica whose copy is aborted is deleted only after its last import has ended.

## A paced copy

From one second to the next, the p99 varied by more than the effect of the copy, so whole trials could not rank the variants. A
temporary build switched between variants every 400 ms of wall time within one copy, and one variant sent nothing. The table has
the median ratio of a slot's p99 to that of the neighbouring idle slots, over about 40 slots per variant.

| Variant | Reads | Writes |
|---|---|---|
| Each piece in a burst through the page cache, as before | 1.37 | 1.24 |
| Direct writes of 256 KiB, evenly spaced (kept) | 1.23 | 1.15 |
| The same, with reads of two chunks, and tokens added in every turn instead of every 5 ms | 1.23 | 1.14 |
| Chunks of 64 KiB, and tokens in every turn | 1.25 | 1.18 |

Three later runs gave the kept variant 1.15 to 1.30 for reads and 1.12 to 1.25 for writes. In the noisiest of them, the burst was no
worse (1.12 and 1.13). We expected the event loop's work per chunk to matter. Chunks of 64 KiB looked better in two runs, and a run
with twice the samples showed no difference. `SCHED_IDLE` for the workers gave 1.21 against 1.30 for reads, which is within that noise.
The p90 rises by about a tenth too, so the remainder is probably the core that a copy takes from the shared twelve.

At the device alone, with 12 log writers, the p99 of a sync was 1.10 ms without a copy. At 128 MB/s it was 1.32 with bursts of
8 MiB, and with evenly spaced direct writes 1.74 (1 MiB), 1.18 (256 KiB) and 1.23 (64 KiB). These are means of four runs.

## Whole trials

The versions ran in this order, each with one `copy` and then one `two-members-kill`. The surviving member is therefore the replica
that the copy has just created, which the new version reads from the device. The new build also has unrelated changes.

| Version | Time that the cores waited for the host, per trial | Copy: MB/s; p99 ratio of reads, writes | Serving after; longest request |
|---|---|---|---|
| Old | Under 1 s | 107; 1.13, 1.72 | 8.6; 10.4 s |
| New | Under 1 s | 119; 1.13, 1.89 | 4.8; 6.0 s |
| New | 3 to 5 s | 121; 1.15, 1.06 | 6.6; 8.6 s |
| Old | 1 to 5 s | 95; 1.64, 2.37 | 12.9; 15.0 s, and 2,855 requests failed |
| New | 4 to 11 s | 117; 1.35, 1.24 | 9.5; 13.3 s |

Three more copies of the new version at a load average of 26 ran at 108 to 124 MB/s, with ratios of 1.23 to 1.65 for reads and 1.16 to
1.38 for writes, and a write p99 of 3.2 to 3.7 ms. In the first, compactions that had begun just before the copy took over half a core
throughout it. The unmodified benchmark, at a load average of 94 to 143, served again after 6.6, 6.0 and 5.6 s. Its copies ran at
50, 99 and 93 MB/s, with ratios of 1.04 to 1.52. **The target of 1.25 is thus not met in every trial.** No trial had an idle machine.

## The trial that ended after 0.8 s

A server counts as drained once it is neither a member nor a target. If it is evicted during the copy, `admin drain` returns while
the copy continues. That follows from the code and fits the trial's write p99 of 139 ms; we did not reproduce it. The trial now also
waits for the third member.

## An urgent copy on saturated cores

The scans and imports ran in the bulk lane, at nice 10. Beside one busy loop per core, they used 7.7 CPU-seconds and waited 145 for a
core. They now have their own lane at nice 0. The read lane would have needed no new one, but urgent copies could occupy all its threads.

Six servers and the generator shared four cores, at 4,000 ops/s, with four busy loops and caches that a restart had emptied. The
first three rows ran alternately, and so did the last two.

| Version | Serving after, s |
|---|---|
| Before | 37, 39, 35 |
| The lane | 16.3, 20, 17.3 |
| And a window of 32 chunks instead of 8 | 24, 15.7, 13.8 |
| Before | 34, 36, 30 |
| And the manager counts a report's progress before its stall timeout | 13.2, 12.2, 15.2 |

A larger window had gained nothing above, but here a round trip includes two waits for the scheduler. Its gain is near the noise. In
the trial of 24 s, the survivor copied to two learners. The manager added a target whenever the first report with progress arrived
after 2 s. That follows from the code and a unit test; the event log had merged the two plans.

**Without busy loops, alternating trials show no gain**, each on a new cluster:

| Load | Before, s | After, s | Requests over 5 ms, in thousands: before; after |
|---|---|---|---|
| 4,000 ops/s | 5.8, 7.2, 6.6 | 7.4, 5.6, 5.9 | 7, 10, 9; 14, 9, 10 |
| 40,000 ops/s | 8.7, 7.4, 9.4 | 9.0, 7.8, 8.0 | 187, 140, 245; 314, 219, 215 |

Earlier, three consecutive trials at 40,000 ops/s took 14.7, 28 and 14.5 s before, and 7.9, 10.2 and 11.7 s with the lane and the
window. Those ran 15 minutes apart on a shared host, so they prove little.

The rest is CPU time: 3.0 s to scan, 3.9 s to import, and at most 3 s in the two event loops. With the busy loops, the copy's fair
share was about 0.8 cores, which gives 1 + 10 / 0.8 = 13.5 s. Of the first two items, LZ4 compression is 27%, checksums 10%, and reads
and writes in the kernel a third. We did not try imports without compression, whose tables could stay uncompressed indefinitely.
Opening the snapshot at nice 5 took only 0.3 s.

## One table writer

Imports had their own writer, which fell back to the page cache after any error of its `open`. Now one function writes all tables,
either through a file in memory or with direct I/O, and only `EINVAL` selects the fallback. Checkpoints under `--direct-io` use the
direct path too; we did not measure that. Three paced copies per version, in the order ABBAAB on four cores at 4,000 ops/s, followed the
falling load of the host and not the version:

| Writers | MB/s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| Two | 91, 106, 110 | 7.7, 3.2, 2.2 | 14.9, 7.4, 4.4 |
| One | 99, 103, 112 | 5.4, 4.9, 1.7 | 14.3, 10.8, 3.8 |

## A segment beyond the replica

The audit crashed a primary in `handle_segment_read`. The bisection gives each upper half the remainder of the estimate, so all
estimation error collects in the highest interval. That interval lay above the end of the replica's key range. Its empty result
could then replace the segment before it, which would have omitted that segment's keys from the snapshot. The simulator's estimates
were exact, so the swarm could not reach this. With an error of up to 50% in them, 6 of 200 seeds crashed, and none after the fix.
