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
