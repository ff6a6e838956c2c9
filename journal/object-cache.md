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

## The rules at a79fa6c6

| Situation | What happens |
|---|---|
| A key is not cached | Its header is loaded, and all elements if there are at most 256. Absent keys are cached too |
| A turn has at most 8 loads, or 32 on one core | The event loop runs them, with reads that never block: from the page cache, within the attempt of the request, or else through io_uring. Threads take the loads of a busier turn in batches, and those that exceed 128 KiB, run in reverse or meet a range deletion |
| A part of a large collection is not cached | 64 elements, or a requested page of 16 or more, are loaded from there on, and more each time the same request misses |
| A request lacks many keys | One round loads them all, up to 8 MiB. Requests that lack the same data share a load |
| A request in a job keeps finding new misses, like a script whose keys depend on its replies | It loads at each miss and continues, instead of starting again |
| The partition was empty and no key has been evicted | New keys need no load |
| A key has uncommitted writes | Reads ignore them. Writes see them. A reply that depends on one waits for its commit |
| The cache reaches 15/16 of its budget | A clock evicts small objects whole, and large collections by chunks of up to 128 entries |
| The clock finds 3/4 of the budget pinned by unpersisted writes | A checkpoint starts |
| The cache exceeds 5/4 of its budget plus 1 MiB, with unpersisted writes | Writes wait for a checkpoint |
| A partition is promoted | A job replays the unapplied payloads, unless the backup had a cache |
| A partition is demoted or flushed, or a large key is deleted | The event loop frees 256 objects or chunks per turn |

### Limits

- The resident size can exceed a budget below about 512 MiB during a bulk load on starved cores, and
  with requests, replies or client backlogs of tens of megabytes.
- The writes of one connection wait behind its own backlog. Clients that share a proxy with a bulk load therefore wait for it during an overload.
- On saturated cores, the digests of `admin verify` compete with the compactions that their checkpoints cause. It then takes 14 to 23 s for 2,048 partitions.
- A few large values that are overwritten among many small ones that lie over 128 KiB apart, or while writes are held, are dropped only with later garbage. So are the values overwritten just before a power loss.
- A collection whose name has over 8 kB needs twice that on disk per member, and a load reads one block per member.
- Every write reads the key's header first, so a write to an uncached key waits for a load. So does each new member of
  a collection that is larger than the cache, which makes an append about 15 times as expensive.
- A request keeps all the data that it reads in memory until it finishes. One that would load more than the object cache
  holds is refused. A count or a rank keeps at most an eighth of that, unless its transaction has written the key. Its loads cannot be evicted meanwhile, so a request that loads most of that
  amount can exceed a small `--memory`.
- The event loop copies every request, and logs a write that needs no job as one entry. Values of tens of megabytes
  therefore hold it for tens of milliseconds, which can cause an eviction. So does a large reply that must wait for an
  earlier reply or for a commit.
- A request whose job needs longer than the hold timeout of 4 s is refused, and a retry starts again.
- Long requests wait for each other. With 10 s of them queued in one partition, they miss the promise of service within 10 s.
- The other writes of a partition wait for all fragments of a large write, and are refused after 4 s.
- A key scan reads up to 32 KiB of the elements of each collection that it passes.
- Each step of a key scan decodes the partition's unapplied payloads, in a job, unless the partition has fewer cached keys than
  unapplied entries, and under 512. Use a large `COUNT` on a busy partition.
