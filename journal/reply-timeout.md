# Answering before a library sends a write again

**Problem.** With both backups frozen for 7 s, default redis-py applied one `INCR` twice through the proxy (measured, 3 of 3). No connection was lost: the library waited 5 s, the proxy 15 s and a server 10 s.

## The libraries

Read in their sources, except GLIDE, of which only the Python package's documentation was read.

| Library | Timeout | After it | Errors that it retries |
|---|---|---|---|
| Jedis, December 2026 | 2 s | Resets the connection; the cluster client makes 5 attempts | Redirects |
| go-redis 9.24.1 | 5 s since July 2026 | Sends again, unless the command blocks | `TRYAGAIN`, `CLUSTERDOWN`, `LOADING`, `READONLY`, `MASTERDOWN`, `NOREPLICAS`, also standalone |
| redis-py 8.2.1 | 5 s | Sends again, 10 times | Redirects, `TRYAGAIN`, `CLUSTERDOWN` in cluster mode |
| ioredis 6.2.0 | None | Sends unanswered commands again after a close | Redirects, `TRYAGAIN`, `CLUSTERDOWN` in cluster mode |
| node-redis 6.4.0 | 5 s | Error | Redirects |
| GLIDE 2.7.0 | 250 ms | Error | Not read |

So the default is 1.5 s, for the proxy too, because Jedis can use it in cluster mode. The proxy's `TRYAGAIN` became `TIMEDOUT`. Jedis was not run: no Maven repository was reachable.

## What counts as waiting

| Option | Outcome |
|---|---|
| 1.5 s from the arrival, for every request | Rejected. It fails scripts of 4 s, queues of large writes and bulk loads |
| The same for all requests of a stalled partition | Built first. Four scripts failed, all for single reads, which a library may repeat freely. Reads now fail early only in a pipeline with a write |
| The server refuses native calls at its timeout, and the proxy trusts an open attempt | Rejected. A long request after a failover looks like a second outage, and the proxy's option would depend on the servers' |
| The proxy probes with a read or an empty write | Rejected. The manager confirms reads while both backups are frozen, and a write waits behind a script |
| The proxy asks `RKV.PARTITION N STALL`, which never waits | Chosen. A probe behind the backlog of an active connection also counts as progress |

A sweep adds at most 100 ms to a stall. Otherwise a pause of the whole machine would fail every write in flight.

## The fence

The first design sent a higher sequence. The same sequence is better: the partition answers it with the stored reply if the write was executed, and that reply returns the items of an uncertain pop.
A fence per connection or per thread would miss an application's next command from its pool, so all clients of a process share a table. A batch that names a predecessor can execute after the fence of an earlier
one, so the slot stays blocked until those have ended.

On a direct connection the uncertain write is in the log, but a read that the manager confirms could still pass it. Such reads now observe pending writes.

In 1,000 swarm seeds, 3,391 uncertain writes in 334 runs were followed by an operation of their slot, and none committed later (simulated).

## Costs, and what remains

An outage of 1.5 to 10 s now gives errors for writes that used to succeed late. The path of a request has one atomic load more in the client, and two comparisons in the server.

A write whose server freezes or whose connection breaks can still be repeated: the repetition has the bytes of a new write.

## Waits without a stall

The rule above left a write that waits behind a long request or under backpressure. With 24 long writes in one partition, the last had no reply after 2 s (simulated).

| Option | Outcome |
|---|---|
| Let it wait, and start it only if its client is still connected | Rejected. The library can time out during the commit, and repeats the earlier writes of the pipeline in any case |
| Remember the hashes of unanswered writes, and refuse an equal one | Rejected. The close can be hidden behind unread input, and the repetition can reach another primary or proxy |
| Exempt writes that look idempotent | Rejected. A repeated `SET` undoes the write of another client |
| Send single bytes to restart the library's timeout | Rejected. RESP2 has no filler, and the first byte of a reply already states its type |
| **Count from the connection's last reply, whatever the cause of the wait** | Chosen. A bulk load keeps getting replies, so it has no limit |

This deleted the measurement of stalls, `RKV.PARTITION N STALL` and the client's probes. The cost is that a single write of over 1.5 s, such as a long script, now fails unless it uses `RKV.ONCE`, or `--reply-timeout` is raised.
The probes had also revealed lost messages of a tunnel by accident, so the forwarding client now has a connection timeout of 350 ms.

A tester then loaded 16 pipelines of 100 kB values through the proxy into three servers on one CPU, and 142 to 578 of 3,200 writes failed (measured, three runs). Each connection had 8 MiB in flight, so some waited
for over 1.5 s behind the others. Concurrent connections now keep 128 KiB or 50 ms of work in flight, which alone gave no error (one run). Commit 896b89de also let a client without a library name wait while its partition commits.
That was reverted, because a library that sends again without stating its name would again apply a write twice.

go-redis has one deadline for all replies of a pipeline. A pipeline that advances for over 5 s has the bytes of a bulk load, and even its refusal could take that long.

## Short pipelines of slow writes

That argument does not cover a pipeline that has arrived whole. A server bounds it by its hold timeout of 4 s, but the proxy let 60 writes of 100 ms advance for 6 s.

| Option | Outcome |
|---|---|
| A deadline for connections named go-redis | Rejected. Its name can be disabled |
| A deadline from the latest read | Rejected. It fails the last megabytes of a slow bulk load, and backpressure postpones it |
| A deadline from the time at which the connection was last idle | Rejected. A shared connection may never be idle |
| **Replies restart the timeout only for 2.25 s after the input was last drained** | Chosen. After 250 ms the proxy reads ahead, and exempts more than 4,096 requests or 8 MiB as a bulk load |

The libraries in `rushkv-session/src/library.rs` are exempt too.

The test with 20 connections of one long write each cannot pass beside the reply timeout, because the last one gets no reply for 2 s. With three writes each it fails too: the queue of long requests does not alternate among connections.

## Found by the full swarm

- **An expired fence was taken for an answer** (1 of 48,000 seeds). After a suspension, the partition refused the fence as expired. That refusal is not logged, the client released the slot, and the write committed after a later read.
  The client now renews the deadline of a fence until it is logged. Plan: `expired_fence_lets_a_read_pass_its_write`.
- **A stopping server waited for itself** (1 seed). It was the only verified member of a partition, so that partition needed its exit. It also had an uncertain forwarded write there, behind which each request of a busy pipeline
  waited for the hold timeout, so the connection never drained. A draining server now refuses those at once. Plan: `uncertain_forwarded_write_keeps_a_stopping_member_running`.
