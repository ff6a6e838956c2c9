# Lists and blocking commands

## Problem

Job queues need lists, with constant work at the ends of a million items, and pops that block. The object model offers a header and
an ordered map of elements. Existing data had to open unchanged.

## The layout

| Option | Cost |
|---|---|
| Consecutive indexes as element names | `LINDEX` is one seek. But `LREM` or `LINSERT` in the middle of a million items rewrites half of them, which exceeds the limit of one write. Reliable queues use `LREM` for every job |
| Nodes of many items, as in Valkey | Fewer elements, but each push logs a whole node, or needs a mutation that reads |
| Names of variable length between their neighbors | No renumbering, but repeated insertions at one pivot grow the names without a bound |
| 64-bit positions with gaps of 2^16 (chosen) | A removal moves nothing. An insertion moves a few items when a gap is used up |

These were compared by reasoning; only the last was built. The header holds the range of the positions and a flag that they are evenly
spaced. While it is set, an index is arithmetic. The first insertion or removal inside the list clears it until the list is empty, and
indexes are then counted from the nearer end, like ranks. The range also keeps a pop from scanning the deletion markers of earlier pops
in RocksDB and in the overlay of pending writes. A test requires equal reads and writes for 16 commands at 200 and at 100,000 items,
and fewer than 60 mutations per insertion for 3,000 insertions at one to four pivots.

The list is a new value of the type byte, so no format version changed.

## Blocking on a server

A blocked request is a parked request with one more reason to wait. It has had no effect, so a demotion just redirects it.

- **Waking.** Decoding each write's mutations would be exact, but costs every write, and a fragmented write has no single payload.
  Instead a write wakes by the keys of its command, and a script by its slot. Without blocked requests this is one lookup in an empty map.
- **One waiter per write.** The woken pop is a write too, and wakes the next waiter. So a push of n items needs no loop, and no herd forms.
- **At staging, not at commit.** The pop then commits together with the push. That made `RKV.AWAIT`, a read, miss the pending push and
  block again, which reading the code showed. Blocking commands now see pending writes.
- **A recheck every second.** A primary that is cut off hears of no demotion, and would keep its clients blocked while the items go to
  its successor. The recheck needs the lease, and also repairs any wake-up that a failed waiter absorbed.
- **No record while blocked.** An exactly-once record is written only with the final reply, also if that is the timeout's null. Otherwise
  a duplicate that is still blocked could pop an item after its client had received null.

## Blocking in the proxy

| Option | Why not, or cost |
|---|---|
| Forward the pop | The native call times out after 15 s, and a pop that waits on the server takes an item after its client has left |
| Forward it in slices of a few seconds | The same loss within a slice, and one replicated write per slice and idle worker |
| Wait with a read, then pop without blocking (chosen) | One more round trip per wake-up, and no fixed order among waiters |

The waits use a second native client. On the first they would count as late replies, from which the client infers overload, and would
use up the calls that a server holds for one connection.

## RANDOMKEY

It is two steps of the key scan: one from a random slot, and one from a random position in the slot of the first choice. With one step,
only the first 32 keys of a hash tag could be returned.

It was the worst gap in the comparison with Valkey: 19.6 ms of CPU time against 0.8 µs, after a million items and 160,000 list commands had
been written to one partition. Each step copied and sorted all unapplied mutations. A step now reads the engine first, and then only
decodes the payloads, keeping the headers in its window. After a million items alone it takes 4.9 ms; the old code was not measured on exactly
that input. After 480,000 more commands and 6,000 copies it still took 32 ms, so the cost remains linear in the unapplied log. After a
checkpoint it takes 0.4 ms. Drawing from the object cache would be constant, but returns only hot keys unless the cache is complete, which
it is not on a large server.

A later profile had 75% of the time in that decoding. The cache holds every key with an unpersisted write, so its headers can replace the log,
also if it is incomplete. Copying them costs the event loop, so a step does that only for under 512 objects, and only if the log has more entries.
After a million items, three alternating runs with a load average of 64 to 75 gave 2.7, 7.5 and 9.4 ms before, and 0.39, 0.80 and 0.91 ms after,
with the checkpoint's CPU time. A partition with many cached keys gains nothing. Without a log, 46% of the profile is the wake-ups of two jobs.

`COPY` and `RESTORE` have flat profiles. Each element is a mutation, which is staged, committed to the cache, and written to the engine (20-30%).
Valkey copies a few packed nodes. Closing that gap needs a stored format for bulk elements, and was not tried.

## What the differential test found

| Guess | Valkey 9.1.0 | Action |
|---|---|---|
| `LSET` with an index of 2^63 - 1 is out of range | Answers `OK` | Kept ours; the generator avoids it |

## All cases beside Valkey

The primary's CPU time per command in three runs of `benchmarks/lists_and_scripts.py`, before the changes of the next section.

| Case | RushKV, median µs | Worst run | Valkey, median µs | Worst run |
|---|---|---|---|---|
| RANDOMKEY, after writing a million items | 796 | 913 | 1.7 | 1.7 |
| RANDOMKEY, after a checkpoint | 403 | 451 | 1.3 | 1.5 |
| RPUSH and LPOP, 100 items | 7.3 | 7.9 | 4.6 | 4.6 |
| RPUSH and LPOP, a million items | 7.1 | 7.3 | 4.5 | 4.5 |
| RPUSH and BLPOP | 8.1 | 8.8 | 4.7 | 4.9 |
| LPUSH and LTRIM, 100 items | 8.0 | 16.0 | 4.5 | 4.5 |
| LRANGE of 100 items | 6.2 | 6.4 | 10.9 | 10.9 |
| LINDEX, middle of a million | 2.0 | 2.1 | 7.2 | 7.3 |
| LREM without a match, a million items | 43,439 | 44,268 | 19,175 | 23,585 |
| COPY of 100 items | 119 | 177 | 18.5 | 19.3 |
| Script that returns a constant | 6.8 | 6.9 | 2.0 | 2.1 |
| Script that takes or releases a lock | 27.4 | 30.9 | 11.0 | 11.5 |
| Script with 100 writes | 439 | 623 | 365 | 366 |
| Script with 10,000 writes | 21,337 | 21,807 | 32,324 | 33,012 |
| Script that reads 1,000 items | 505 | 546 | 143 | 146 |
| Script with 1,000 iterations | 21.9 | 24.7 | 17.0 | 17.4 |
| Script with a million iterations | 13,861 | 16,836 | 14,687 | 15,298 |
| Script with JSON of 10 objects | 64.6 | 69.7 | 15.5 | 15.5 |
| Script with JSON of 10,000 objects | 57,276 | 80,772 | 10,128 | 10,304 |
| Script with 100 pattern matches | 113 | 114 | 15.0 | 17.3 |

## Sorted `RESTORE`, and a `RANDOMKEY` of one step

`RESTORE` wrote members in the payload's order, so each was a search and an insertion in the cache; a sorted set also alternated between its
two kinds of element. It now sorts them, which replaces the tree that found duplicates. `RANDOMKEY` omits its second step if the first page
holds the whole slot of its choice.

Three alternating runs with pipelines from redis-py, three servers and one partition. Valkey had two replicas and `appendfsync always`.

| Case | Before | After | Valkey |
|---|---|---|---|
| `RESTORE` of a hash of 100,000, elapsed ms | 49, 46, 59 | 36, 40, 37 | 37, 26, 41 |
| `RESTORE` of a sorted set of 100,000, elapsed ms | 106, 85, 81 | 65, 58, 65 | 31, 31, 32 |
| `RESTORE` of a hash of 100, CPU µs | 82, 107, 88 | 68, 74, 78 | 50, 25, 37 |
| `COPY` of a list of 100, CPU µs (unchanged code) | 80, 74, 72 | 75, 65, 81 | 30, 21, 22 |
| `RANDOMKEY` among 4 keys, CPU µs | 193, 179, 175 | 92, 74, 107 | 1.1, 1.4, 1.5 |
| `RANDOMKEY` after 200,000 writes to the partition, elapsed ms | 23, 33, 38 | 22, 12, 31 | 0.02 |
| `RANDOMKEY` among a million keys in 2,048 partitions, elapsed ms | 0.44, 0.62, 0.52 | 0.45, 0.62, 0.45 | |

The last row gains nothing, because its slots have 61 keys and a page has 32. Without a log, two thirds of `RANDOMKEY` is the wake-ups of its job.
A quarter of a small `COPY` is the store's tree of pending elements. Untried: read only the engine for `RANDOMKEY`, and check its choice in
the cache. That needs no log, but could not return a key that is newer than the last checkpoint.
