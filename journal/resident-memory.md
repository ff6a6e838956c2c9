# Resident memory

## Problem

With `--memory 128MiB` the cache accounted for 55 MiB, and the process had up to 358 MiB resident.

All figures are from `benchmarks/resident_memory.py`: the highest peak of three servers, one run each, on 16 shared cores
with a load average of 30 to 90. The runs with 40% of the keys of `flat.json` are marked *small*.

| Version, each including the previous ones | Peak, MiB | Object cache, MiB |
|---|---|---|
| Start | 358 | 55 |
| No huge pages, purge delay 10 ms | 320 | 55 |
| One malloc arena, smaller shares, 256 KiB of compaction read-ahead | 209; *small* 221 | 20 to 36 |
| A monitor that purges and steers the cache limit; batches sized once; smaller copy chunks | *small* 130 | 5 to 17 |
| The same with `--memory 256MiB` | 246 | 32 to 87 |
| The same with `--memory 1GiB` and huge pages, one partition with 1.5 times the keys | 992 | 334 to 516 |

The changes within one row were not measured separately.

## Where the memory was

A counting allocator showed 45 to 75 MiB live at 115 to 145 MiB of anonymous memory. The map of mimalloc's arena explained
the difference:

- Freed pages stayed resident long after the purge delay. mimalloc purges only during a later operation on the arena.
- About 1,100 pages, most of 64 KiB, held about 30 MiB of objects. When the mix of sizes changes, as from strings to sorted
  sets, the survivors of eviction keep the pages of the old sizes.
- Growing the batch of a checkpoint by doubling gave a single block of 38 MiB.
- The code is 15 MiB resident, and RocksDB's heap 12 MiB.

Huge pages and malloc arenas, the first suspects, were the smaller part.

## Decision

Fixed shares would have to assume the worst fragmentation at all times. Instead a thread samples the resident size. Above
a threshold it purges, and then lowers the cache limit in proportion to the excess; below it the limit rises over 20 s.
Far from the threshold freed pages are kept for 30 s, so a large budget pays for no purge and few page faults.

## What failed, and what remains

- Evicting does not release fragmented pages, so after a bulk load at 128 MiB the cache falls to about 10 MiB and needs
  seconds to recover. Moving objects out of sparse pages would fix that, and was not tried.
- At 128 MiB a bulk load peaked at 143 to 172 MiB. Only a primary's own backlog held writes, so a backup whose checkpoint
  waited for compaction accepted 64 MiB more. Frames now say that their sender is backlogged, and its primaries hold writes.
  The next load peaked at 110 to 114 MiB. At a load average of 90, and with 32 read threads, two loads still reached 136 MiB
  or more; that was not repeated with 16.
- Faulting in each 32 MiB chunk of the arena from the monitor, ahead of the event loop (the commit "Fault in huge pages
  ahead of the event loop"; the measured variant ran only while the resident size grew). In `benchmarks/preload.py` it gave
  367, 102 and 173 turns over 5 ms, against 300, 117 and 8 without it, and cost 60 MB. Reverted.

## The idle server

`benchmarks/idle_server.py` measured 36 to 38 MB and 1.6 to 1.75% of a core, which is beacons to 11 peers. Aligning the
beacons of all servers to the wall clock, so that they arrive together, gave 1.13% in one run. It was not kept: it still
misses 1%, and makes every echo as old as it can be.

## Large requests, repairs and long names

An allocator that recorded the stack of each large block showed the heap at the peaks of `tests/known_issues/test_memory.py`, with `--memory 256MiB`.

| Cause | Change |
|---|---|
| A checkpoint decoded each change into 56 bytes, and sorted 32 more: 97 MiB for a `RESTORE` of 600,000 members | Changes stay encoded, and ascending elements are not sorted |
| With a name of 17 kB, a table's index is as large as its data. Each load had RocksDB read one, and four compactions held dozens | The table reader stores shared prefixes once, and opens one large index at a time. A compaction waits if the estimated buffers of all exceed a budget |
| A write of 30 MB doubled its buffer of mutations, and copied it into the payload | The buffer is sized once, and becomes the payload |
| The monitor lowered the cache's limit by an eighth of the excess per 10 ms, from 36 MiB below the budget | The limit also falls by twice the current excess, from 67 MiB below |

Peaks in MiB on idle cores. The first column is from earlier runs on another machine, and the first three changes were measured only together.

| Test | Before | The first three changes | With the monitor |
|---|---|---|---|
| A long name | 341 | 219, 217 | 155, 144, 203, 128 |
| Repairs after the loss of two servers | 490 | 263, 263 | 215, 217, 216, 216 |
| 24 concurrent `RESTORE`s | 350 | 254, 280 | **245, 307, 288, 294** |
| Writes of 30 MB | 471 | 296, 351 | **326, 316, 270, 308** |

No single rule bounds the last two. Feedback comes too late for an allocation of 30 MB, and such a write is at once in the input, the payload, the log, the cache and the previous checkpoint.
A checkpoint amid its fragments also stores all of them in one catalog record, which RocksDB handles as one block. A reservation that lasts until the checkpoint, on every member, would bound it, and was not built.

## Large writes

The same allocator showed that the largest part was the catalog. The fragments of a large write made a checkpoint due, which stored all of them as the tail of their replica: four copies, and three more in each compaction.

**The rule** is that a write counts toward a checkpoint when it is complete, and may have an eighth of the memory.

| Change | Effect |
|---|---|
| Fragments count only once their last one commits, and a checkpoint that is not requested waits for them | The catalog rarely has them. The next large write waits for the checkpoint of the previous one |
| A record is encoded from the log into a buffer of its size, and a large header into its own allocation | Two copies fewer of each |
| A merge frees the large block of a run that waits, and reads it again | One large value at a time, instead of one per run (57 to 63 MB) |
| The mutations and the recorded reply may have a fifth of the cache's budget, but at least 33 MiB | A request whose copies cannot fit is refused |

The transaction with 64 MB of reply and 48 MB of writes needs its reply, its payload and its log at once, which is 288 MB. No order of the copies fits into 256 MiB, so it is refused there, and accepted from 1 GiB on.
Keeping the log instead of storing the tail was not built: a replay would have to skip the records of all other replicas.

Peaks in MiB with `--memory 256MiB`, on busy cores. The changes were measured only together.

| Test | Before | After |
|---|---|---|
| Writes of 30 MB | 305 | 225, 220 |
| That transaction | 400 | 233, 237 |
| 24 concurrent `RESTORE`s | 270 | 249, 210 |
| A long name, through [the table builder](table-builder.md) | 128 to 203 | 70 |

The `RESTORE`s still time out, and nothing bounds the sum of the writes that several primaries log at once.

With this change on an earlier base, one of 200 latency seeds of `lossy_primary_with_one_backup.json` missed the promise of availability: a primary that lost 86% of its frames kept its role.
The same base without the change passed 900 seeds, and the committed code passes 700. The timeline shows no held write on that server, so the change probably only moved the trace onto a rare gap of the failure detection. That is not proven.

## Reservations for writes

The recording allocator showed what concurrent writes held: one payload per partition besides its request, and up to five copies of a write in each job of the archive and the standby.
Both now reserve from a budget of the kind that loads and Lua had ([writes](bugs/0.5.0-concurrent-large-writes-exceed-memory.md), [readers](bugs/0.5.0-log-readers-exceed-memory.md)).

The table has the highest peak of three servers in MiB, measured at load averages of 8 to 60 on 8 cores, with one run per figure. The second column has the recording allocator.
The third adds the size from the event loop's attempt and exact blocks for large entries, which were not measured separately. The last returns freed blocks of a 64th of a budget below 1 GiB at once.

| Workload | `--memory` | Before | Reservations | Known sizes | Immediate return |
|---|---|---|---|---|---|
| 48 concurrent `SETRANGE`s of 7 MB | 256 | 309 | | 255, 258 | 207, 213 |
| 16 concurrent writes of 14 MB | 256 | 336 | 235 | | |
| The same | 128 | 289 | 220 | | **191, 206** |
| 24 concurrent scripts that write 28 MB | 512 | 648 | 473 | | |
| 24 concurrent `RESTORE`s | 256 | 250 | 257, 242, 236 | | 217, 220 |
| Writes of 21 MiB with a failing archive | 256 | 280 | 232, 256 | 262, 245 | 230, 231, **257** |
| A standby's backlog of 8 MB per partition | 256 | 291 | 214 | | 213 |

Taking turns did not slow the bursts: the 16 writes took 6.7 s instead of 8.4, and the scripts 8.7 s instead of 23. The load of the machine varied more than that.

- **A wrong guess:** that bounding the live bytes suffices. One peak of 257 MiB had 66 MiB in large blocks; the monitor, which had to wait for a core, had not returned the rest.
- **Another:** that the attempt on the event loop reveals each size. `SETRANGE` exhausted its work before it had a mutation, so it now reserves before it copies.
- **Not built: a reservation on each backup.** A primary logs one write beyond its budget, so a server holds three on average, however large the cluster. It holds more if it is the backup of many busy primaries.
  That needs a message, and an order that prevents a deadlock between two backups.
- **128 MiB cannot hold writes of 14 MB this way.** The empty process takes 37 MiB, waiting requests up to 67, three logs 42, and the payload, the cache and a checkpoint 56.

## Repairs under a mixed load

The known issues listed 590 MiB of 512, from the time when repairs alone reached 490 of 256. That no longer shows. Two of four preloaded servers were killed under `rushkv bench`, and the peaks of the others
were read once each partition had two full copies (measured, one run each, in tmpfs, at load averages of 40 to 60 on 8 cores).

| Workload | Offered ops/s | `--memory` | Peaks, MiB |
|---|---|---|---|
| `flat.json` | 10,000 | 256 | 217, 213 |
| `flat.json` | 40,000 | 256 | 213, 220 |
| `peak.json` | 40,000 | 512 | 450, 436 |

So the entry is removed. The load of the original run was not recorded, and a faster machine was not tried.

Concurrent reads of large collections still exceed the limit: 96 `HGETALL`s of 20 MB reached 300 to 359 MiB of 256 (`test_concurrent_reads_of_large_collections_stay_within_the_limit`). No fix was tried.
