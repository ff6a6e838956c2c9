# Pipelining and memory in the proxy

**Problem.** The proxy kept a connection's order by sending a slot's next command only after the previous reply. A pipeline on one key
therefore ran at one commit per command, about 1,400 writes/s, and `SET k; EXPIRE k` for 2,000 keys took 1.5 s against 12 ms. It also
had 128 calls in flight per connection without knowing the size of their replies, so five clients that did not read took it to 3.2 GB.

## Order

| Option | Verdict |
|---|---|
| Ordered sequences: one call per command, and the server runs sequence n only after n - 1 | Not built. It was the first guess, and it fails for reads. After `GET k; SET k v` and a lost reply, the repeated `GET` sees `v`. Either a write waits for all earlier reads, which makes `INCR k; GET k` one commit per pair again, or reads need records too. Each command in flight would also need its own record, so 4,096 for a hot key |
| Merge a slot's waiting commands into one transaction, one in flight | Order and exactly-once come from the existing envelope, whose record holds all replies, also those of reads. But one oversized reply fails all commands, the reply size is unbounded, and a transaction of over 1,024 mutations is a long request that closes its partition. Below that limit, the rate is one batch per commit: by calculation 68,000 `ZADD`/s with a 5 ms sync |
| **Batches of which the server runs a prefix, chained by predecessor** | Chosen |

The server may stop after any step, and the proxy sends the rest again. That one rule covers a reply that does not fit, a request that would
become long, and a reported version (below). A batch names its predecessor by session slot, sequence and step count, and the check is
one lookup of a record that exists anyway. The stored formats are unchanged.

A batch that arrives before its predecessor has run is refused, not held. Holding would need a queue with a timeout in the server.
The refusal must be logged: otherwise a delayed attempt could run after the proxy has sent the same commands in a new batch. Because
it is final, the proxy can forget all successors of an incomplete batch at once.

Batches of reads are not chained, since that would log their replies. One is in flight per slot, with up to 1,024 steps.

**A trap.** All writes of a batch share one version. In `INCR n; RKV.VERSION n; INCR n` the second write would keep the version that the
client has just been told, and a later `RKV.IFVERSION` would succeed wrongly. A list of command names would miss scripts and the text of
`CONFLICT`, so the lookup of a key's version marks the request, and the batch ends there.

The randomized test runs the real batch execution behind the client's state machine. It failed within 0.2 s for each of three planted
bugs: no predecessor check, a check that ignores the step count, and a batch sent unchained when its predecessor had no envelope yet.

## Memory

A server bounds a connection by executing one request at a time. The proxy shares its connections to the servers, so it cannot stop
reading for one client.

| Option | Verdict |
|---|---|
| Fewer calls in flight | 8 calls of 8 MiB already fill 64 MiB, and 8 calls are no pipeline |
| Discard replies that do not fit, and read again | Transfers gigabytes for nothing, and does not work for `GETDEL` or `SPOP` |
| **Each call states the size that it has reserved** | Chosen. A larger reply costs one more round trip, or one more commit for a write. The reservation follows the connection's recent replies, and is at least 16 KiB for a lone command |

Five clients that do not read now take the proxy from 27 to 207 MiB, against 3,171 MiB. 8,000 idle connections add 51 MiB, against 60.

The first budget deadlocked with 60 such clients, and a client that did read waited for over 90 s. Each held finished replies behind an
oldest command that waited for memory, and only unsent output counted as a reason to close a connection. Three changes went in together:
all memory of a connection without a call in flight counts, the oldest command may use up to three quarters of the budget, and one
timeout closes connections until a quarter is free. Memory that ends with a call never counts, so an outage closes no connection that waits for it.

A reservation is charged like real memory, so a guess must not be able to close a connection. The first version let every connection
reserve 256 KiB however full the budget was. That is now 4 KiB, and beyond its allowance a connection gets only a size that a server has reported.

Requests first followed the server's rule: 256 KiB are read freely, and the rest needs a grant. With 900 clients that each wrote 400 kB, those
first parts alone filled the budget, and 668 connections were closed. A grant is now needed from 4 KiB on, and charges the size that
the request declares.

## `WATCH`

A key's version is 0 both before its creation and after its deletion. The server already compares an absent key's deletion with the partition's
version at the `WATCH`. The proxy now reads that version in parallel with those of the keys, and sends it with `EXEC`. Either order of the
two reads is correct, because both fall within the `WATCH`.

## The limit on open files

The poll is edge-triggered, so after `EMFILE` the connections in the backlog waited for the next new one. A timed retry alone would leave their
clients waiting too. The listener gives up a reserved descriptor, accepts, sends the error and closes. The timed retry remains for
the case that another thread takes the descriptor first.

## The proxy of `dev`

A proxy for every `dev` cluster would need a port within `base-port + 1000`, which no tutorial uses, and would add connections to every test
cluster. Only the cluster on the default ports gets one unasked, on 6379. It keeps refusing `MSET` across slots: a tutorial that fails
with `CROSSSLOT` is better than one that loses atomicity silently.

## Measurements

On an idle 32-vCPU machine with `benchmarks/proxy_throughput.py`, in three alternating runs of the release (e7d3e26) and of f77354d. Times of
the release above 800 ms are extrapolated from the replies of the first 800 ms.

| Pipeline, ms | Direct | Release | Batches |
|---|---|---|---|
| `SET` and `EXPIRE`, 2,000 keys | 11-13 | 1,542-1,583 | 10-11 |
| `SET`, 200,000 keys | 199-278 | 2,975-3,893 | 347-389 |
| 200,000 `GET` on 1,000 keys | 42-58 | 647-676 | 101-115 |
| 65 MB of `SET` on one key | 1,397-1,562 | 634,000-734,000 | 749-844 |
| 500,000 `GET` on one key | 163-219 | 63,000-69,000 | 288-314 |
| 1,000 `GET` of 100 kB on one key | 35-64 | 233-425 | 69-105 |

Writes to one key are faster than direct ones, probably because 128 of them share one log entry. A `SET` on each of many keys is slower: each
needs its own exactly-once record, and on a busy machine the servers used 15 µs for it against 9.5.

**Reads of one key** ran in strict alternation: the server idled while the proxy forwarded a batch's replies and parsed more input.
Sending the next batch first, and yielding so that it leaves, took the two one-key rows from 288-314 to 216 ms and from 69-105 to 67 ms (one run).

**The p99 at 200,000 ops/s** was first 25 to 74 ms (the release: 16 to 335). That run followed the pipelines and the preload at once. Ten seconds
after the preload on a new cluster it was 4.6 to 6.0 ms, so the first figure was probably the servers' checkpoints. The suspect had been the
client's pacing, which delays packets when reads queue; switching it off gave 4.5 to 5.3 ms, which is within the noise. With the data in
`/dev/shm` it was 4.1 ms. What remains is mostly the order of replies: the native client's own write p99 was 3.1 to 5.7 ms in these runs, and through the
proxy a read waits for every earlier write of its connection, on any server.

## Long pipelines over many slots

**Problem.** `SET` on 200,000 keys and `GET` on 1,000 keys missed the ratio of 1.5. Each read of 64 KiB was sent at once, so such a pipeline
had one or two steps per call. A call costs the proxy a clock reading, a lock, a channel message, a heap entry and an allocation, and a
call with a write costs three servers an exactly-once record.

All figures below are from a machine with a load average of 20 to 80 and no hardware counters, with the data in `/dev/shm`. CPU times are
from `schedstat`. They vary by up to a factor of two with the load, so only those of one series compare.

**What a step must cost.** Six servers answer 200,000 `GET` in about 30 ms. A ratio of 1.5 leaves one thread 225 ns per step, with no idle time.
With batches of 1,024 on one key, where calls are negligible, it needs about 220 ns: framing, command lookup, the slot, four copies and
two sockets. The target is thus at the floor of this design, before any cache miss.

| Change, cumulative; medians of five alternating runs at a load average of 55-81 | `GET`, 1,000 keys: ms; proxy ns | `GET`, one key: proxy ns | `SET`, 200,000 keys: ms; proxy ns; server ns |
|---|---|---|---|
| Direct | 43 | | 668; none; 11,900 |
| Before | 217; 695 | 244 | 1,326; 2,540; 18,100 |
| Read 65,536 steps ahead, and start batches only within a send window | 136; 470 | 277 | 806; 1,910; 13,900 |
| Fill and answer steps in their table entries; split the arguments without a move; inline the lookup | 123; 356 | 219 | 794; 1,890; 13,400 |
| Links in an array of their own (07b4761), reverted | 132; 407 | 230 | 837; 1,790; 12,200 |

A longer pipeline alone would gain nothing: once it is full, each new step would still leave at once and alone. A limit on the calls in flight
would make batches grow, but would tie the rate to the commit latency. The send window keeps the former 8,192 steps per round trip. It
shrinks to 128 while reads fill their buffer, so that input overtakes the calls even when the proxy is the bottleneck. A client that is slower than the
proxy causes short reads, and is never delayed.

Later steps must not take the reply memory of older ones, or those could only run one by one as the oldest. A batch therefore ends where the
expected replies of all older steps fill three quarters of the allowance.

The second change removed stalls on store forwarding: `perf annotate` put many samples of `dispatch_request` on loads right after a
`SmallVec` or a `Result` had been moved. The third was meant to hide the cache misses of the lists in a table of 6 MB, and only moved them to the copy.

| Other options | Verdict |
|---|---|
| A read buffer of 256 KiB instead of 32 KiB towards the servers | No gain for `GET` of 100 kB: 137 against 138 ms. Dropped |
| Batches across the slots of a partition | Not built. Up to 8 times fewer calls at 2,048 partitions, but reads would wait for writes to other slots, and the server's blocked requests are indexed by the call's slot |
| Contiguous commands and replies per slot | Not built. It would remove most of the 140 ns between one key and 1,000, which by calculation gives a ratio of about 1.5 at best |
| Several threads for one connection | Not built. It is the only way well below the floor, and would give up that a request never crosses threads |

**Result** of three alternating runs at a load average of 19 to 29: `GET` on 1,000 keys went from 3.5-3.9 times the direct time to 2.1-2.6, which
**still misses** the target. `SET` on 200,000 keys went from 1.6-4.1 to 1.4-1.5 (two runs each). `GET` of 100 kB is at 1.3-2.1, against 1.4-1.5 before, and **misses** it too.
Its path has not changed, and other series had either version ahead. It costs the proxy about 60 µs per reply, mostly in the kernel and in copies, and since one batch
of reads is in flight per slot, the server and the proxy partly alternate. `GET` on one key is at 0.6-0.7, helped by a direct time that was twice that of the idle machine; against the latter it would be 1.2-1.3.

**The p99 at 200,000 ops/s** is unchanged, because such connections have short pipelines. The profile is flat: about a third is in the kernel, and no function
has over 6%. In seven runs the p99 of writes was 2.0, 3.9, 4.1, 6.6, 19, 38 and 39 ms. The three worst followed direct runs with 6.1 to 7.6 ms,
and in two of them the proxy got under 0.7 cores, so they are probably the machine's. The former version had 3.6, 22 and 56 ms, the last after a direct run with
0.9 ms, which is unexplained. An idle machine is needed to settle this target.

**A wrong trail.** On clusters with `--min-eviction-timeout 120`, which kept the primaries in place on the busy machine, `GET` on 1,000 keys took 1,000 to 1,300 ms
before these changes and about 400 ms after, in stalls of up to 40 ms during which the proxy slept. With default settings the stalls were gone. Their length is that of a
lease, but the cause was not established.

## Release 0.2.0

Measured on a build of release 0.2.0, with read leases and without shared reads, with six servers and one proxy thread, unpinned, on a **busy** 32-vCPU AMD EPYC virtual machine. For the
pipelines its load average was 22 to 29, and the data was in `/dev/shm`. Each range covers three runs, except that `SET` on 200,000 keys has two.

```sh
benchmarks/proxy_throughput.py rates pipelines outages
```

A pipeline through the proxy uses one connection. The direct one uses a connection to each server at once, with the commands sorted in
advance. Every reply is checked. The target is at most 1.5 times the direct time.

| Pipeline | Direct, ms | Proxy, ms | Ratio |
|---|---|---|---|
| `SET` and `EXPIRE`, 2,000 keys | 9-12 | 9-14 | 0.7-1.4 |
| `SET` and `EXPIRE`, 100,000 keys | 152-230 | 222-292 | 1.1-1.5 |
| `SET`, 200,000 keys | 253-289 | 374-408 | 1.4-1.5 |
| 200,000 `GET` on 1,000 keys | 29-47 | 66-109 | 2.1-2.6, **missed** |
| 65 MB of `SET` on one key | 1,833-2,137 | 646-954 | 0.4-0.5 |
| 500,000 `GET` on one key | 323-389 | 216-240 | 0.6-0.7 |
| 100,000 pairs of `INCR` and `GET` on one key | 195-220 | 103-129 | 0.5-0.6 |
| 50,000 transactions on one key | 186-247 | 109-131 | 0.5-0.7 |
| 100,000 `ZADD` on one key | 480-795 | 409-504 | 0.6-0.9 |
| 500 `SET` of 100 kB on one key | 144-270 | 140-252 | 0.9-1.1 |
| 1,000 `GET` of 100 kB on one key | 39-76 | 84-116 | 1.3-2.1, **missed** |

One connection is served by one thread, which cannot match six servers on short reads across many keys. Several connections spread over
the threads. A large reply crosses two sockets instead of one.

| Target | Result |
|---|---|
| 200,000 ops/s of `workloads/peak.json` per thread, p99 under 5 ms | **Partly met**: the rate is reached, but the p99 of writes was 3.9, 4.1, 6.6 and 39 ms in four runs of 3 s on 24 connections, against 2.8-7.6 ms directly (load average 19-27, data on disk). Replies are in order, so a request waits for the slowest earlier one of its connection |
| A frozen primary delays requests at most 10 ms longer than with the native client | Met at a load average of 28-60: 1-3 ms longer in six freezes, and 52-102 ms in total. At a load average of 77 it was 43-138 ms longer |

## The memory limits at a79fa6c6

Each of the `--threads` (2) has a budget of `--thread-memory` (256 MiB, at least 192 MiB) for the requests and replies of its connections. A call
reserves memory for its replies before it is sent. The limits of one connection depend on how much of the budget is in use:

| Limit, at which the connection gets backpressure | Other connections use under a quarter | Under half in use | Half or more |
|---|---|---|---|
| Unanswered commands | 65,536 | 8,192 | 32 |
| Their size, and that of their replies | 8 MiB | 8 MiB | 16 KiB |
| Unsent replies | 64 MiB | 1 MiB | 16 KiB |
| Unexecuted input of a client that is not reading | 32 MiB | 32 MiB | 4 KiB |

The oldest command of a connection may exceed the limit for replies. From half of the budget on, a request of over 4 KiB waits for
memory, and so does a reply of that size that would fill three quarters. After 2 s without relief, the connections with the most unsent
replies or unexecuted input are closed, until such bytes take under a quarter. At the full budget the largest connection is closed at
once. An idle connection holds no buffers, and takes about 7 kB.

| Other limits | Value |
|---|---|
| Connections | `--max-connections`, 10,000. It is lowered to leave 4,096 open files or an eighth of their limit, but at most half, for connections to servers. A further client gets `ERR max number of clients reached` |
| Request, or transaction | 32 MiB. An `EVALSHA` counts with its source, unless it repeats the previous script of its slot |
| Calls of `DBSIZE`, `FLUSHALL` and commands with 4,096 keys or more | 16,384 per thread. Further commands wait, and fail with `TIMEDOUT` once none has succeeded for 15 s |
| Reply | 64 MiB. That of `KEYS`, or of an `EXEC` after `WATCH`, counts toward the budget only once it is complete |
| Before authentication | Requests and unsent replies of 4 KiB; 30 s. A TLS handshake has 8 KiB and 10 s |

Requests behind a blocked command get backpressure at 32 MiB, or at 64 KiB once an eighth of the budget is in use. That can hide the end of the input, so when the keys
are ready, the proxy first reads its socket's buffer and up to 32 MiB more. This can delay the pop by 0.3 s. Beyond 512 KiB, the connections of a thread do so
one at a time, within half of the budget. A pop that still lacks memory after 15 s fails with `TIMEDOUT`.
