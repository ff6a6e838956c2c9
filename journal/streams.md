# Streams

## Problem

BullMQ, Socket.IO and conversation logs need streams with consumer groups. They must exceed memory, keep their ids through a failover, and cost the other types nothing.

## Layout

| Option | Result |
|---|---|
| Nodes of 100 entries, as in Valkey | Each append would log its whole node, since mutations are physical |
| Groups as hidden keys | `DEL`, `RENAME`, expiry and flushes would each need a cascade |
| **Entries, groups, consumers and pending entries as elements of one key** | Chosen. The log, the cache, copies and `admin verify` needed no change |

The store takes a key without elements for a string, so an empty stream has a marker element. The header holds the first and last id, and each group the bounds of its pending ids.
Scans therefore skip the deletion markers of trims and acknowledgements, and a delivery looks nothing up.

Blocked readers wait for different ids, so the rule for pops (wake the oldest, which wakes the next) would stop at the first that blocks again. A write wakes all readers of its stream, except `XACK`, claims, deletions
and `XREADGROUP`, which cannot help any. `$` is replaced by an id at the first wait. Keeping a version in each entry would have avoided that, at 8 bytes per entry.

## Mistakes

- The first `XADD` read the stream's first entry for a trim of nothing. Only a test that counts reads showed it; on a long stream that entry is cold. Without the read, pipelined rates were 104,000 to 126,000/s against 73,000 to 106,000 (one run each, on different builds).
- `~` first deleted multiples of 100 entries. Valkey's suite expects node boundaries, so it now ends at every 100th entry ever added.
- A blocked `XREAD` failed when its key changed type. Valkey keeps waiting.
- `XREAD` collected the entries of all keys before the first check of the reply's size, so repeating one key multiplied its memory.

## Measurements

Measured with `benchmarks/streams.py rates` of a79fa6c6: one primary and two replicas on five cores, 100-byte values, 1,000 streams, closed loop, 2 s per cell, on a machine with a load average above 40.
Valkey 9.1.0 has `appendfsync always`, and `WAITAOF 1 2` ends each pipeline. Each cell has two runs, before and after the first fix above: thousands of `XADD`/s, and p99 in ms.

| Clients × pipeline | RushKV | Valkey |
|---|---|---|
| 16 × 1 | 18.8 at 2.8; 13.3 at 5.7 | 4.8 at 5.0; 4.0 at 6.9 |
| 128 × 1 | 48.7 at 5.0; 28.8 at 9.1 | 21.7 at 5.7; 12.4 at 11.3 |
| 512 × 1 | 44.2 at 9.2; 48.8 at 14.9 | 30.1 at 34.0; 18.5 at 37.1 |
| 16 × 16 | 106 at 11.9; 126 at 17.8 | 1.0 at 4.3; 1.0 at 13.3 |
| 64 × 16 | 73.8 at 40.5; 104 at 35.4 | 4.0 at 10.5; 4.0 at 21.0 |
| 32 × 64 | 73.3 at 14.5; 105 at 28.1 | 85.7 at 22.5; 14.0 at 26.2 |

Without pipelines, RushKV has 2.2 to 3.9 times Valkey's rate at a lower p99 up to 128 clients, and 1.5 to 2.6 times at 512. The pipelined rows prove little: Valkey's rates there look like waits for a timer in `WAITAOF`, which was not diagnosed,
and its one good run beat RushKV's.

CPU time of all three servers per pipelined command in µs, three runs, before that fix:

| Case | 1,000 entries | 10 million |
|---|---|---|
| Append with `MAXLEN ~` | 12.1 to 14.6 | 16.6 to 20.2 |
| Last page of 20 | 7.4 to 8.8 | 7.7 to 10.2 |
| Random page of 20 | 9.2 to 10.5 | 74 to 81 |

A random page misses the target of twice the cost. The stream has over a gigabyte, so such a page is probably loaded from the engine, in a load of at least 64 elements. That was not profiled, and no smaller load was tried.

## A random page

The profile showed three costs besides the load. Each miss in a pipeline took its own turn and confirmation ([immediate loads](table-reader.md#immediate-loads)). The list of segments compared 8 bytes, in which
the ids of a stream hardly differ, and now compares 24. And 44 elements of read-ahead were merged and evicted for each page of 20, so a forward page of 16 or more now loads only itself.

With those and the cheaper table reader, measured only together on idle cores, a random page costs 32, 32 and 43 µs against 6.6 to 9.4 for 1,000 entries. That is 4.5 times, and still misses the target.
That build had no limit on the immediate loads of a turn. With the limit, one run on another machine gave 43 to 50 µs against 10 to 16. A load from the page cache alone costs about as much as a cached page, so twice the cost would leave nothing for the cache's bookkeeping.

### Pages that bypass the cache

Merging a page and evicting it looked like half of its cost. In 7bda5949, 15 of 16 immediate loads served their read without entering the cache. On the primary, a random page of a stream with ten million entries of 50 bytes
then took 33, 39, 31, 30, 31 and 33 µs, against 31, 24, 44, 46, 35 and 40 (measured, alternating, after restarts), and 5 to 7 at 1,000 entries. That is within the noise, so it was reverted.

The guess was wrong because the profile is flat: 23% is the table reader and its system calls, 17% the store, 27% copies, comparisons and allocations, and 17% the rest of the kernel. The first part alone, 7 µs, exceeds the whole allowance of one cached page.

CPU time of all three servers per command in µs, from `benchmarks/streams.py --value-bytes 50` (measured, three runs):

| Case | Pipeline | 1,000 entries | 10 million |
|---|---|---|---|
| Append with `MAXLEN ~` | 100 | 10 to 14 | 9 to 22 |
| Last page | 100 | 6.5 to 9.0 | 10 to 12 |
| Random page | 100 | 5.3 to 9.0 | **28 to 33** |
| Append with `MAXLEN ~` | 1 | 378 to 641 | 402 to 725 |
| Last page | 1 | 182 to 265 | 162 to 297 |
| Random page | 1 | 187 to 269 | 221 to 355 |

So only pipelined random pages miss the target. A single request is dominated by its packets and its confirmation. The tables were in the page cache; a device read is not measured.

## Open-loop rate of `XADD`

The closed-loop comparison above was unfair to Valkey, whose `WAITAOF` can wait for a second once all clients are blocked: one cell had 12 `XADD`/s. It also used one primary. It is replaced by
`benchmarks/throughput.py --workload workloads/streams.json`: 100,000 streams with Zipf 0.99, nine cores, three synced copies, 2 s per rate. The cells are the p99 in ms of three alternating runs (measured).

| Offered `XADD`/s | RushKV, six servers | Valkey, three primaries | Valkey, six primaries |
|---|---|---|---|
| 50,000 | 2.0 (one run) | 27, 251, 96 | 39, 22, 60 |
| 100,000 | 4.3, 15, 102 | 25, 649, 8.2 | 7.5, 21, 145 |
| 150,000 | | Not run, 611, 8.9 | Not run, 25, 472 |
| 200,000 | 6.6, 3.6, failed | 41, 1,192, 88 | 46, 47, 118 |
| 300,000 | 6.2, 345, 16 | 50 (one run) | 124 (one run) |
| 350,000 to 400,000 | Failed in all | 175 (one run) | |

Under a p99 of 10 ms, RushKV reached 300,000, 200,000 and less than 100,000, and Valkey's better configuration 100,000, less than 50,000 and 150,000. So two runs have at least twice the rate, and the third has the opposite.
The machine's disk and hypervisor were shared, and the generator itself was up to 13 ms late. The target needs a repetition on an idle machine. Without a bound on the latency, Valkey reached the higher rate.
