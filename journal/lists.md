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
