# The object cache

## Problem

An engine read per request costs about twice the whole CPU budget, and with write-behind the engine lacks the last
seconds anyway. The cache must hold all unpersisted writes, accept writes to data that it has not loaded (a new primary
replays its log), and stay within a budget even when one collection is larger than that.

## Decisions

**Partial knowledge, not dirty and clean layers.** Each entry says what is known about its key and about the gap after it.
A write adds knowledge. A load fills only what is unknown, so it needs no snapshot and no ordering against checkpoints. A
deletion inside a known range leaves no tombstone, so a trimmed inbox does not grow. Separate layers would have cost every
read a merge, and every checkpoint a pass on the event loop.

**Pins are two numbers, not reference counts.** Data is evictable when its last write was persisted before the oldest
live ticket was issued, and when that ticket is newer than the data's load. One rule covers loads in flight, the sweep,
flushes, and progress with a budget of zero. A ticket that is not used again ends with the turn, so none can leak.

**A hash in the engine key.** The position makes a stateless 46-bit scan cursor, and lets a checkpoint sort integers.

**Linear hashing over small tables**, so that no rehash moves more than a few thousand objects.

## Wrong guesses

- The first version had one write version per chunk, on the assumption that appends touch the last chunk. But members
  are ordered by hash, so 200 appends between checkpoints pinned up to 200 chunks, and a test with a 256 KiB budget went
  over it. Each entry now has a version, and eviction keeps just the unpersisted entries of a chunk.
- That change lost a fact that the chunk's version had covered by accident: a collection created after an unpersisted
  flush is empty *because of the flush*. The model test found a field from before the flush at seed 58. An object
  created in a fully cached partition now starts with the version of the flush.
- A large collection was evicted whole when the clock passed it twice in one turn, hot page included. It now only loses
  chunks until it is small.
- Each attempt of a request drew a new seed, so `SPOP` on a cold set chose another member after every load.
- Turns of 20 ms during the preload looked like rehashing. Their share, over 1% of turns, fits the turns that consist of
  200 `ZADD`s of 30 members each instead. `long-requests.md` has the profile.

## Measurements

All on a shared AMD EPYC virtual machine with a load average of 10 to 70, so runs of one binary differ by up to 1.5x.
`examples/microbenchmark.rs`, one thread, everything cached, including parsing, execution, the reply and the commit:

| Measurement, thread CPU time | Result |
|---|---|
| `peak.json`, 1.3 million keys | 1.9, 2.2, 1.8 µs per request |
| Merging a checkpoint of 180,000 writes, without the engine | 1.2, 0.8, 0.9 µs per write |
| Newest page of 20, inbox of 30 and of a million | 0.44 and 0.59 µs |
| Append and trim with 200 to 400 writes pending, inbox of 30 and of a million | 3.4 and 9.9 µs |
| Memory after the preload | 1,048 MiB accounted, 1,193 MiB resident |

The profile is dominated by cache misses: finding the object alone took a quarter of the time. Two changes address that.
Three binaries ran at the same time, once, in wall time, so the gains on the mix are within the noise:

| Version | `peak.json`, µs per request | Append and trim on a million, µs | Accounted MiB |
|---|---|---|---|
| First | 3.3, 3.5, 3.6 | 25 | 996 |
| Four-byte key prefixes in the slots, inline B-tree keys | 3.5, 3.4, 2.4 | 19 | 1,031 |
| Also objects inline in the hash table | 3.0, 3.1, 2.3 | 16 | 1,048 |

**Resident memory.** Three real servers with `--memory 128MiB` and 30% of the keys of `peak.json` accounted 56 MiB of
cache, but one had 202 MiB resident in mimalloc and 43 MiB in RocksDB and stacks. Without transparent huge pages, with a
purge delay of 100 ms and with one malloc arena, it was 147 and 39 MiB. One run each. The accounting is close while the
cache only grows, so the suspects are pages left partly filled by eviction, and the buffers of checkpoints.
`resident-memory.md` continues from there.

**The model test** caught each of four planted bugs: evicting under a load in flight (seed 4), losing the version of a
deletion (seed 7), waiting for the wrong pending write (seed 0), and not pinning a loaded object (seed 284).

## Cache misses in a real server

A profile of three servers with `peak.json` put about 45% of the event loops' user time in the store and the commands.
Almost all of it was waiting for memory:

| Share of user time | Where | Change | Share afterwards |
|---|---|---|---|
| 12% | Applying a commit. The object had left the processor's cache in the 2 ms since its request | Notifications wait until the next client input or the end of the turn, and their commits are prefetched as one batch | 2%, and a part of the next row |
| 10% | The prefetch itself | It loads the control bytes of all keys before it branches on any. A small table's only shard is inline | 11%, now with the commits |
| 4.5% | Six allocations per write, each returning a cold block | Overlays and payload buffers are reused, newest first. A string is overwritten in place if it fits | 0.5% |
| 2% | CRC16 of the key, a byte at a time | Four bytes per step | About 1.5% with its callers |

The shares come from one profile before and one after, on a busy machine; the changes were timed only together. On 16 quiet
cores at 420,000 ops/s, with two live clusters of three servers loaded alternately for 4 s:

| Version | User time of the loops, µs per request | Write p99, ms |
|---|---|---|
| Before | 3.41, 3.56, 3.55, 3.25 | 14.9, 5.0, 5.8, 3.6 |
| After | 2.98, 2.89, 3.01, 3.18 | 7.5, 3.7, 3.6, 3.8 |

System time rose by about as much as user time fell, because a faster loop runs more and smaller turns at the same rate.
`examples/microbenchmark.rs` shows no gain on the mix (1.5 to 2.4 µs for both): it has one partition, no exactly-once
records and no sockets, so its commits stay in the processor's cache. It was the wrong instrument for this work.

## Appends to a large inbox

Two costs grew with the collection. The B-tree of segments had keys of 72 bytes, so a search compared about 20 of them
through `memcmp` and missed the cache at each node; it is now a two-level array of 8-byte prefixes. And a trim stepped
over every element that a pending trim deletes; the overlay now remembers the range that it found empty. Append and trim
in the microbenchmark, µs, both changes together, old and new at the same time:

| Version | Inbox of 30 | Inbox of a million |
|---|---|---|
| Before | 3.6, 4.3, 4.0 | 10.0, 10.7, 11.2 |
| After | 4.0, 3.1, 3.8 | 8.1, 6.2, 6.8 |

What remains is three random chunks per pair of commands, because members are ordered by hash.
