# Watches are logged records

Written by a model. It replaces the notices of `bug-W2-watch-lost-at-a-change-of-primary.md` and its successors.

## The problem

A library that reconnects between `WATCH` and `MULTI` sends a transaction that equals one without a watch. Notices guarded against that, but they were only in memory, named only a slot,
and applied only to named libraries. So an update was lost without a library name, after a restart of all members, and behind a second `WATCH`. Any user could create a notice for any slot,
and a notice failed transactions although no watched key had changed. The proxy had a second implementation.

## The rule

The primary logs a record (user, slot, session, keys, versions) before it answers `WATCH`, and deletes it after the reply that ends the watch. A write transaction of that user and slot is refused, once per
connection, if a record that it may be continuing has a changed key. The proxy only names the session of each request.

| Choice | Rejected alternative, by reasoning unless a number is given |
|---|---|
| All records of a partition are in one hidden hash, and in the primary's memory | One hidden key per user and slot: each write transaction would look it up, often on disk, and no primary could list them to bound or age them |
| The deletion follows the reply to `EXEC`, by 2 ms | A deletion in the entry of `EXEC`. A crash during that commit is the usual case under load, and ioredis then repeats the transaction without a watch |
| Age counts from the loss, on the primary's monotonic clock, and restarts at a promotion | A TTL of 10 minutes from `WATCH`. An outage or a wrong clock would end the record, and so would an old but open watch just before its reconnect |
| A lost record concerns the connections of its first 60 s, for 10 minutes | All connections for 10 minutes: clients with one connection per transaction would fail for that long. After 60 s it stays only in memory, or each change of primary would renew it |
| An open record fails only newer connections, after a wait | Failing every other connection: one slow `WATCH` loop would fail a whole pool |
| A transaction whose own watch has failed never waits | Two failed transactions would wait for each other for 500 ms |
| A proxy's transaction is refused inside its execution | A refusal before it: null would deny an earlier attempt that was applied, and the application would repeat it |
| The proxy's annotation is an `ECHO` | A new command needs the feature version, so nothing would be protected until the upgrade is finalized |
| Records use the existing mutations, also before the finalization | The same reason. A server of 0.3.0 stores and ignores the hash |
| Records belong to a user | Matching all users covers a reconnect as another user, but lets any user fail the transactions of all others |
| The scope is the slot | The hash tag would refuse less, but programs that group keys by slot would lose updates |

Exempting a transaction that watches the changed key again was rejected too: it may still use the value that it read under the first watch.

No library is exempt, although that has a cost. A tester (a model) failed ordinary redis-py programs without any fault: a client that computed for 0.8 s under a watch failed 1 of 4 plain pipelines of others,
and one that disconnected failed 5 of 5. With 0.3.0 none failed, because it exempted redis-py, which raises `WatchError` itself. We restored that exemption, and it was a wrong guess: the same tester then lost an update in
3 of 3 runs with `health_check_interval`, whose `PING` reconnects silently, and in 5 of 8 with a `disconnect()` of the pool by another thread. So 0.3.0 had these losses too, and the exemption was removed again.

## What no server can do

Each pair of runs sends the same bytes.

1. A process exits with an open watch, the key changes, and another process of that user connects and writes. Or the first one reconnects. The refusal is safe for both, so it stays.
2. That refusal must end, or one crash fails a transaction of every later connection for ever. After that, a very late transaction equals a new one.
3. The reply to `EXEC` or `UNWATCH` is lost in the network, and the library repeats the transaction. Or the reply arrives, and the program sends another one. RESP acknowledges no reply.
4. A client reconnects as another user. Or another user connects, whose transaction must not fail.

## Many keys

`WATCH` built one transaction with a command per key, and each of its attempts parsed all commands on the event loop. It now reads 1,024 keys per turn, and the proxy sends that many per call.
The proxy's `EXEC` had a command per watched key too, and now has one.

With 400,000 keys, the longest stall of the server fell from 247–262 ms, with three failovers in three trials, to 8–20 ms, and that of the `EXEC` is 16–39 ms (measured, load average 25).
`EXISTS`, `MGET`, `SUNION`, `BLPOP`, `EVAL`, `DEL` and `MSET` with as many keys stalled it for 4–29 ms, without a failover.

**Open:** a `MULTI` with 400,000 queued commands stalls it for 127–195 ms, in 0.3.0 too, and caused a failover in six of nine trials. Each of its three attempts parses all commands, and a profile shows no single hot spot.
The fix is to give the job the unparsed frames, and the event loop only a summary.

## Results

Measured once, with four ioredis clients without a library name on one counter, through 12 stops of the primary or of the proxy. The final value also counts applied transactions that got an error.

| Path | 0.3.0: acknowledged, final value | Records: acknowledged, final value, refusals |
|---|---|---|
| Direct | 7,281, 7,264 | 5,794, 5,796, 18 |
| Proxy | 2,583, 2,468 | 2,074, 2,077, 24 |

The median latency of one client in µs, measured in three alternating runs at a load average of 25. A watched transaction has two commits instead of one, and a third entry unless another `WATCH` follows within 2 ms.

| Transaction | 0.3.0 | Records |
|---|---|---|
| `WATCH`, `GET`, `EXEC`, direct | 1,297, 1,139, 2,494 | 1,711, 5,122, 1,682 |
| The same through the proxy | 1,532, 1,762, 2,240 | 2,098, 7,110, 2,155 |
| `EXEC` alone, direct | 671, 608, 722 | 527, 1,961, 611 |
| The same through the proxy | 728, 1,228, 920 | 729, 2,385, 899 |

The simulator's stock clients now reconnect before a quarter of their watched transactions. That first failed 11 of 203 seeds, all with transactions that write nothing. Those lose no update, backups may
answer them, and refusing them would fail pipelines of reads, so they stay unchecked and the clients do not send them. The swarm catches the two planted bugs within 29 and 21 seeds.

## Transactions without writes

They were later checked too, because `WATCH`, some reads and an `EXEC` without writes is the usual way to validate a snapshot.

| Case | Rule | Rejected, by reasoning |
|---|---|---|
| It has keys | The check of a write. Only the primary answers it | A check at backups: they lack the records that are only in memory, and one that the manager confirms may lack the latest entries |
| Its user is read-only | That user's watches are logged too, within its 16 MiB | |
| The proxy's retry of a refused read | The age in the annotation identifies the transaction, so it is refused again | An envelope, which would log every read transaction |
| It has no keys | The connection's first one asks all partitions; later ones ask those of the server | Refusing it always breaks the empty batches of ioredis. Refusing it with a watch breaks redis-py's `transaction()`. A second record in a partition per user costs each `WATCH` a commit at one hot spot |

Separate marks for a session's read and write transactions were rejected: through the proxy, a pipeline with both would be refused at its read for ten minutes, since the write behind it never runs.
The costs: read transactions are no longer hedged or spread, and a first transaction without keys needs every partition. With 2,048 partitions it took 8-20 ms (measured, twelve runs, direct and through the proxy).

## The rules at a79fa6c6

A library that follows a redirect would continue a transaction without its watches. So an `EXEC` after `WATCH` replies with null instead of `MOVED` or `TRYAGAIN`.
Between the two, a former primary answers the reads of the watched partition as a backup. The first command of that partition that it cannot answer gets
`TIMEDOUT`. In both cases, start again with `WATCH`.

A library also follows a slot map that it reloads. So a planned change of primary waits up to 100 ms for the open transactions, and holds new `WATCH` commands for up to 250 ms. A server
that was the primary of nothing holds them for 100 ms, until the other servers list it.

Many libraries still send a transaction without its watch, after a reconnect or a change of primary. So the primary logs each `WATCH` before it replies, which costs one commit. A transaction gets
`UNCERTAIN`, or null if it has watches, when another connection of the same user has lost a watch in that slot and **a watched key has changed**. That happens once per connection, so retry on the same one.

| The other watch | Counts for connections that were opened |
|---|---|
| Its connection has ended without `EXEC`, `DISCARD`, `UNWATCH`, `RESET` or `QUIT` | From 2 s before the `WATCH` to 60 s after that end |
| It was open at a change of primary or a restart | Up to 60 s after the new primary began to serve |
| It is open, and stays so for another 500 ms | Up to 60 s after the `WATCH`, but not before it |

For a forwarded transaction, any earlier connection counts too. A lost watch counts for 10 minutes; outages and wall clocks do not shorten that. A watch of more than about 30 keys, or 2 KiB, always counts as changed. One user's open and lost watches may take 16 MiB per server,
which is about 37,000 short keys. Beyond that, its `WATCH` gets `ERR`.

A connection's first transaction without keys and watches is checked in every partition, which takes as long as `RKV.DBSIZE`.

The servers cannot recognize a transaction that arrives later or as another user, or that a library repeats because the reply to `EXEC` was lost in the network. `RKV.IFVERSION` and scripts have no such limits.
