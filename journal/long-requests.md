# Long requests

## Problem

One command on a million members blocked the event loop for up to 5 s. The server lost its leases, and the client got a
redirect to a server on which the command would do the same.

## Options

| Option | Why not, or why |
|---|---|
| Refuse large commands | Valkey runs them |
| Make every handler resumable | It doubles the command code, and the key must be locked between steps anyway |
| Copy-on-write collections, read by a job | A pointer more on every access, and no help for large writes |
| Hand the partition's whole cache to a job (chosen) | Requests already wait for a partition that is opening. It delays the other keys of one partition |

The view counts visited elements. At the limit it reports a miss, so no handler changed. A large write gets no overlays:
later writes wait for its commit, and a job applies that too.

## Measurements

`benchmarks/large_collections.py`, one run per column, on 16 cores with a load average of 50 to 75. The figure is the
slowest `PING` in milliseconds. Before, every command caused an eviction or a failover, so the later ones ran on a cold
cache. After, only the last one caused an eviction.

| Command | Before | After |
|---|---|---|
| `ZRANK` of the middle member | 91 | 4 |
| `ZCOUNT` | 73 | 5 |
| `SINTERCARD` | 5,027 | 3 |
| `SUNION` | 801 | 9 |
| `SSCAN` with a pathological pattern | 253 | 1 |
| `HGETALL` | 330 | 52 |
| `RENAME` | 829 | 46 |
| `SUNIONSTORE` | 291 | 40 |
| `ZREMRANGEBYRANK` of a quarter | 755 | 56 |

What remains is copying a reply or a log entry of 20 to 30 MB on the event loop. With `--memory 128MiB`, where those copies
also fault in their pages, the three writes took 108 to 150 ms and caused evictions.

Set algebra collected its members in a B-tree by name, which made every step a cache miss. Merging the sources in hash
order, together with loading a scan's range at once, cut `SINTERCARD` from 2,721 to 375 ms. The first run was cold.

## Bugs

- The overlay of a transaction assumed that rereading a header cannot miss. With a work limit it can, and a later command
  saw an empty collection. The model test found it.
- The server offers a version to a read only on request. A read that met an expired key in a job lost its result in the
  attempt without a version, forever. The simulator found it; the model test now makes both attempts too.

## Many members in one command

A turn of 200 `ZADD`s with 30 members each is 12,000 elements. Each got two allocations and a B-tree entry in the overlay,
and two lookups of its object. Most overlays are committed before anything reads them, so the first write to a key now
keeps its encoded mutations and indexes them on demand, and consecutive mutations share a lookup. The median turn fell
from 4.4 to 2.8 ms of CPU (`examples/microbenchmark.rs`, both versions at the same time). The slowest turns, 10.8 and
9.3 ms, hardly changed; clearing new huge pages is the largest item of the profile. Append and trim with 200 writes
pending, which always builds the index, rose from 4.1 to 4.9 µs in the same run.

## Large entries and replies

A `RENAME` of a million fields is one entry of 30 MB. Each member copies it on its event loop into the replica's log, the
shared log and the sockets, into memory that it has never touched. On a busy machine one such command held the loop for
477 ms and caused a failover.

| Option | Why not, or why |
|---|---|
| Smaller mutations: a range deletion for a trim, an indirection for `RENAME` | One mechanism per command. A backup would have to read the members, and the indirection conflicts with storing elements beside their header |
| Share one buffer, and checksum it on other threads | It changes the log, the framing and the receive path, and a frame of 30 MB still delays beacons |
| Fragments that a checkpoint stores in the engine | A replay would have to read them back while a checkpoint deletes them |
| Fragments between which no checkpoint ends (chosen) | Replication learns one predicate. A checkpoint already saves the entries after its version |

The number of fragments is fixed, because the job must know the version of the last one before it knows the size of the
write. The alternative was to execute the request twice. A new primary's empty entry abandons an incomplete sequence, and
so does the store when the request has gone.

A large reply is now moved into its connection, and written 512 KiB per turn.

The slowest `PING` in milliseconds, `benchmarks/large_collections.py --rounds 3` on 16 otherwise unused cores. A star marks a
change of the map:

| Command | Before, two runs | After, three runs |
|---|---|---|
| `HGETALL` | 12, 102* | 1.0, 1.0, 1.5 |
| `RENAME` | 37, 303* | 1.1, 3.2, 1.4 |
| `SUNIONSTORE` | 20, 263* | 0.8, 0.7, 1.3 |
| `ZREMRANGEBYRANK` of a quarter | 175*, 622* | 1.8, 0.9, 0.9 |
| Expiry of 200,000 keys | 1.2, 1.4 | 4.0, 1.4 (two runs) |

Smaller steps of the sweep gained nothing measurable.

## Fragments and the hold timeout

A request waits while its fragments are logged, so the hold timeout of 4 s applied to it. At 1 MiB per round trip, a `ZUNIONSTORE`
of 500,000 members with 100 ms syncs was refused on every attempt. The store did not learn of the refusal, and logged the rest.

Each fragment now restarts the timeout, and a write whose request has gone is cancelled. A request that must run again is still
judged by its arrival, so repeated abandonment ends. That alone completes the write in 8.2 to 8.6 s, but redis-py and go-redis give
up after 5 s, and the partition's other writes after 4 s. So the window matters too.

`benchmarks/large_writes.py`, 3 servers on 9 cores, beside other work. The small writes go to another partition of the same server.
Their column omits the first large write of each cluster, beside which they took 13 to 46 ms with any window.

| Window | The write, with 100 ms syncs | The slowest small write, without a delay |
|---|---|---|
| 1 MiB, before | Refused after 4.1 to 4.2 s, 4 runs | 5.3 to 7.2 ms, 5 runs |
| 1 MiB | 8.2 and 8.6 s | 4.0 to 7.2 ms, 8 runs |
| 4 MiB | Not measured | 4.9 to 21.9 ms, median 10.5, 8 runs |
| 8 MiB | 1.8 s, 1 run | 4.8 and 22.2 ms |
| 1 MiB, doubling each second up to 8 (chosen) | 3.5 s, 3 runs | 6.2 to 7.3 ms, 3 runs |

Six runs with 100 ms, including all with 4 MiB, ended in a redirect. Delaying the syncs of all servers at once moved primaries
within 2 s; we did not trace why. The benchmark now writes for 6 s before it measures.

## A queue of large writes

Blocked requests woke in the order of their arrival. Once the queue exceeded the hold timeout, a small write was refused before it
reached the front, or during its load there, and its retry started last. So it failed indefinitely.

| Option | Why not, or why |
|---|---|
| Two classes of tickets in the store | The store sees neither write backpressure nor the pipelined requests of a connection |
| Let a retry keep its position, by the expiry of its envelope | In an overload the first call would always be one whose client has given up |
| A queue per partition in the server (chosen) | The store only reports that a request is long. It replaces the store's rule about older loads |

Large values starved small calls in three more queues: that for write capacity, the hold limit of a native connection, and the
client's send queue. Each got one rule. On real processes we measured them only together. In the scripts of `large_writes.rs`, at most
3 large values precede a small write. Without one of the rules, the test stopped at 21, 4 and 4 respectively (simulated).
That count included a later write of the same group commit, so it also reached 4 in 7 of 40 seeds with all rules. The scripts now count by
version, and allow only 2 before the first small write. Without the second rule they count 5, and without the third 3 before the first.

`benchmarks/large_write_queue.py`, three servers on one core, the versions alternately. Small requests use the writers' proxy. A
request fails after 15 s.

| Load | Version | Slowest small write, s | Slowest small read, s | Large writes per second | Large writes that failed |
|---|---|---|---|---|---|
| 8 `ZUNIONSTORE`s | Before | Failed in all three | 1.0, 1.6, 1.4 | 1.31, 0.90, 1.14 | 1, 4, 2 |
| | After | 1.9, 1.7, 1.2 | 1.0, 1.2, 1.0 | 0.87, 0.83, 0.92 | 1, 1, 0 |
| 24 `SET`s of 8 MB | Before | Failed in all three | 5.4, 8.8, 7.1 | 2.6, 2.1, 2.4 | 2, 3, 2 |
| | After | 1.6, 1.1, 1.4 | 0.8, 0.6, 1.1 | 2.3, 2.8, 2.3 | 2, 1, 3 |

The first load lost about a fifth of its throughput in these runs, but not in two later pairs (0.86 and 0.97 before, 0.78 and 0.99
after). We did not find a cause. The remaining failures are a queue that itself needs about 10 s of the core. A write of over 1,024
mutations now runs twice on the event loop. Loading 400 MB with `MSET`s of 2,000 keys took 5.1, 4.6 and 4.2 s before, and 5.6, 4.2
and 4.7 s after. The audit's seed 601 (4 servers, 4 partitions, only `+burst` episodes, 150 s on four cores) had no violation, and a
longest outage of 3.2 s.

The first version, which the figures above measure, had two bugs that 15,000 swarm seeds missed:

- Long reads yielded to writes that waited for capacity, so a stalled partition started one per 4 s. The audit found it.
- The timeout in the queue was `write_timeout`, which some plans set to 500 ms. Calls then lost their position again and again.
  A saved regression plan and `long_requests_lose_their_queue_position.json` showed it (33 of 400 latency seeds, now 0).

With both fixes, one more run of each load had a slowest small write of 1.4 and 1.6 s, at 1.31 and 2.5 large writes per second. The
audit's seed 602 (120 s) had 0 violations, and a longest outage of 3.17 s.

## Transactions with very many commands

A transaction of 400,000 `GET`s held the event loop for 175 ms and then four times for 60 ms, on a busy machine. It is parsed once per attempt, and about ten functions pass over its commands.

| Option | Result |
|---|---|
| Keep the parsed form between attempts | The first turn, which is the longest, stays |
| Parse in a job, and give the server a summary | The complete fix. Permissions, watches, blocked requests, statistics and forwarding all read the commands. Not built |
| **Parse without moving each argument list, skip the attempt on the event loop above 4,096 commands, and allow 100,000** | Chosen, although it refuses what 0.3.0 accepted |

On idle cores, 100,000 commands have turns of at most 25 ms, directly and through the proxy, and six such transactions changed no role. On a busy Xeon they took up to 55 ms,
and caused a failover in one trial of one. There, 0.3.0 had a failover at 101,000, 150,000 and 200,000 commands, one trial each.

## Parsing in a job

The limit of 100,000 commands did not bound the work, because 32 MiB hold over 4 million arguments.

| Option | Why not, or why |
|---|---|
| Keep the parsed form, but parse on the event loop | A third of the stall remains |
| Parse in slices on the event loop | The keys of one command would have to be authorized in slices too |
| Take the request from the input, and submit it after its job | The rules for late writes and closed connections would need a third state between input and parked request |
| **Leave it in the input behind a barrier, and parse a copy in a job** | Chosen. It ages like a request that waits for turn budget. The result is used only if the bytes and the user are still equal |

The CPU time of the primary's event loop during its slowest `PING`, in ms. Measured with three requests per row, one run per version, at a load average of 25 to 50 on 8 cores:

| Request at a server | Before | After |
|---|---|---|
| `MULTI` with 100,000 `GET`s | 56 | 3 |
| With 100,000 `SET`s of about 275 bytes | 60 | 25, and 10 in a second run |
| With 100,000 `HMGET`s of 38 fields before, and 35 after | 274 | 14 |
| `EXISTS` of a million keys | 57 | 1 |
| `MULTI` that writes 32 MB and reads 63 MB | 20 | 12, and 10 in a second run |

What remains is one copy of the request, and the growth of a transaction's buffer. An `MSET` of 32 MB and an `MGET` of 63 MB took 5 ms before and after.

## The rules at a79fa6c6

No request holds the event loop for long. While one of the jobs below has a partition's cache, the requests of that
partition wait, and other partitions are served.

| Work | Limit on the event loop | Beyond it |
|---|---|---|
| Executing a request | 16,384 visited elements; a lookup counts as four. A write of 2 MiB. 2 MiB of values read, and one more value. 8 MiB loaded | Once older requests have finished their loads, a job takes the cache and runs the request, with its loads |
| Staging a write | 1,024 mutations | Later writes wait for its commit, and a job applies it |
| Committing | 2,730 mutations of one partition at once | A job applies the rest |
| Logging the write of a request that ran in a job | 128 KiB per turn. 1 MiB may be uncommitted, doubling with each second of the request up to 8 MiB | It is always 192 entries. It takes effect with the last, and has that entry's version |
| Sending replies | 512 KiB per connection and turn. A turn stops executing after 1 MiB of read replies | A reply over 1 MiB is moved into its connection, not copied |
| Evicting | 512 buckets per turn, or 2,048 above the budget | The next turn continues |
| Deleting expired keys | 128 keys per step | The next step continues |

Long requests have 16 threads of their own, so loads and replication never wait for them. The job of a request that is refused, or whose connection
closes, is cancelled and returns the cache. A pipeline through the proxy or the native client ends its job after the first long command.

Any other entry between the fragments of a write abandons it, and the request runs again. A checkpoint never ends between
them. Each fragment restarts the hold timeout of its request. If the request is refused or its connection closes, no further
fragment is logged, and the write has no effect.

### The queue

Its measurement predates release 0.3.0.

A request is *long* if it needs a job, has over 1,024 mutations, or writes at least 256 KiB while its partition has a queue or no write
capacity. A short request waits for one long request, however many are queued. The requests of one RESP connection keep their order.

| Rule | Detail |
|---|---|
| Long requests start one at a time | In the order of their arrival. Long reads pass writes that wait for capacity, and after 1 s also one that waits for its commit |
| Short requests run before each | Those that had arrived when the partition became free. Their loads and pipelines get up to 1 s |
| A queued request is refused with `TRYAGAIN` | After 4 s, or 10 s for the native client and the proxy |
| The hold timeout of 4 s restarts | When the request starts |

`benchmarks/large_write_queue.py --server-cpus 0 --load-cpus 2-3 --duration 15` puts three servers on one core of a virtual machine.
The small requests share a proxy with the large writes. Measured in four runs:

| Large writes, without a pause | Per second | Timed out after 15 s, per run | Slowest small read | Slowest small write |
|---|---|---|---|---|
| 8 clients, `ZUNIONSTORE` of 200,000 members | 0.8 to 1.3 | 0 or 1 | 1.2 s | 1.9 s |
| 24 clients, `SET` of 8 MB (`--writers 24 --size 1000 --value-bytes 8000000 --memory 128MiB`) | 2.3 to 2.8 | 1 to 3 | 1.1 s | 1.6 s |
