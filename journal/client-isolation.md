# Isolation between clients

## Problem

With a failure timeout of 24 ms, one `MSET` of 31 MiB caused up to 42 failovers. The delay log showed turns of 150 to 250 ms of
CPU, mostly copies into untouched memory: the work limit counted elements, not bytes. 2,000 connections that pipelined reads of
100 kB delayed an `INCR` by 3 s, which was the whole test. The proxy spent up to 0.6 s on a `DEL` of 1.5 million keys, and then refused it.

## Changes

| Cause | Change |
|---|---|
| A large value was one log entry, which each member copied several times in one turn | A write of over 2 MiB runs in a job, and is logged in [fragments](long-requests.md). So does a read that continues after 2 MiB of values |
| Parking a request, and passing it to a job, each copied it | Both share the connection's input buffer |
| The input buffer doubled twice, and a reply's line end doubled its buffer | One reservation each |
| A short request waited for one round of all backlogs | Input of up to 1 KiB has its own queue, with half of each turn |
| The budget counted the execution of a read, but not its write to the socket, where the kernel cleared pages for two thirds of the profile | Replies count: 1 MiB per turn, 64 KiB per round. `TCP_NOTSENT_LOWAT` bounds what a client that does not read absorbs |
| The proxy built one command per key without yielding, and sent all slots at once | One command per slot, yields, and a window of 4,096 keys |

A lower limit than 2 MiB would make ordinary large values exclusive in their partition. Offloading a single large `GET` would put it
in the queue of long requests to save one copy. Neither was built. Buffers were first shared from 256 KiB on, where a parked request
would have kept 32 times its size in capacity.

## Measurements

`benchmarks/isolation.py`, three runs of each version alternately, on 32 shared cores with a load average of 42 to 83. The changes
were measured only together, except that each case exercises different ones. "Before" has the 24 ms timeout; the release has longer ones.
Each cell has the failovers and evictions per run, then the slowest `INCR` in another partition in ms.

| Case | Release | Before | After |
|---|---|---|---|
| `MSET` of 31 MiB, values of 1 MiB | 36, 34, 34; 341, 258, 285 | 51, 62, 54; 367, 286, 366 | 0, 0, 0; 33, 22, 16 |
| `MSET` of 31 MiB, values of 100 bytes | 4, 0, 0; 161, 63, 54 | 36, 36, 36; 85, 105, 118 | 0, 0, 0; 30, 22, 32 |
| 20 pairs of `SET` and `GET` of 8 MiB | 4, 0, 0; 83, 82, 81 | 30, 28, 50; 151, 75, 184 | 0, 0, 0; 176, 158, 91 |
| 2,000 connections that do not read | 0; 2,743, 2,989, 2,721 | 0; 3,167, 3,030, 2,993 | 0; 30, 22, 24 |
| `DEL` of 1.5 million keys through the proxy | Refused; 620, 601, 231 | Refused; 476, 329, 580 | 0; 185, 157, 44 |

The longest turn fell from 244 to 6 ms of CPU for the first case, and from 41 to 17 ms for the second, which still parses half a
million arguments in each of three attempts. That is close to the timeout.

The stream took 1.8 to 2.9 s, against 1.2 to 2.1 s in the release, and delays other partitions more than it did there; we did not
trace why. One earlier run of it, at a load average of 82, had 4 failovers and 8 evictions. Its longest turn had 8 ms of CPU and 32 ms in the run queue.
A small write in the partition of the `MSET` waits for it, 0.3 to 1.1 s. One more run of all cases after the fix below had no failover or eviction.

## A bug

A job now applies a large `SET`, so the reads that follow it wait for the partition, and woke in one turn. They ignored the budget, and
the check for spare memory saw only the previous flush. `concurrent_large_transfers_queue_instead_of_exhausting_memory` then lost connections.
That check now includes the replies of the current turn, and woken reads yield after 8 MiB. It failed in 7 of 12 runs before, and in 0 of 20 after.

## Not done

The proxy still splits `MGET` and `MSET` in one step. Inline loads, key scans and the sweep limit the tombstones that they skip, but loads in jobs, copies and digests do not, and the work
limit does not count pending deletions.

## Idle connections

Measured on one server, 10,000 connections that had each sent one `SET` added
4.2 MB of resident memory, not counting the kernel's socket buffers.

## The limits of a connection at a79fa6c6

| Limit | When it is reached |
|---|---|
| 1 MiB of a connection's unsent replies, or 4,096 or 8 MiB of its unanswered requests | It executes no further request. Replies that a stalled partition has not committed do not count on a native connection, which gets `TRYAGAIN` for partitions that are stalled or run a long script instead, from 4 MiB on for calls of 256 KiB or more (behind scripts, for at most 5 s in a row), and from 14 MiB on for others |
| 16 KiB of unexecuted input, or up to 32 MiB if the client is not reading, behind a blocking command, or after 200 ms without progress | The server stops reading, so a longer pipeline blocks until its client reads. It could not see a close then, so a blocked pop gets `TRYAGAIN` instead of an element |
| 32 MiB for the keys of one blocking command, each with 320 bytes of index | The command is refused if it has to wait |
| All buffers: 1/16 of `--memory`, at least 128 MiB | The largest connection is closed. From half of that, requests and replies of 256 KiB wait for memory, and close it after 2 s |
| Before authentication: a TLS handshake of 8 KiB, requests of 4 KiB, and 30 s from the connect or `RESET` | The request is refused, or the connection closed |
| All unauthenticated connections: one per 16 KiB of the limit of all buffers, and 1/16 of that limit while a quarter is in use | The oldest is closed |

Connections with a backlog get fair shares. One that sends reads may buffer 16 MiB meanwhile. An idle connection holds no buffers.
