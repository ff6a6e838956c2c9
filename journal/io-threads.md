# I/O threads

## Problem

One thread did a server's system calls, TLS and decisions. With unpipelined TLS connections, each request cost it a read, a write and their
encryption while the other cores idled. Handshakes waited in the same queue as established clients, so 8,000 of
them delayed a write by 7 s.

## Design

The event loop still polls every socket. A *transfer* moves the stream of one connection to a thread for one read or write, in batches of 16.

| Option | Result |
|---|---|
| A poll per thread | Not built. It would save the loop little, and the end of an input must precede later bytes of *other* connections, and that needs one order of events |
| Fork and join in each turn | Not built. Execution and I/O then alternate, which limits four cores to about twice the rate (calculated) |
| A lock per stream | Not built. A preempted handshake thread would block the loop |
| Transfers that own the stream | Chosen. Finished reads are collected *before* the poll, so the order of an end and later bytes is exact |
| Always use the threads | Not built. A hand-over costs two wake-ups. The loop makes the first 6 reads and writes of a turn itself, and runs waiting batches instead of sleeping |

What the node knows about a socket needed three additions:

- A turn without input no longer shows that the input of a freeze has been read. `Host::has_pending_input` does.
- `has_unread_input` is true during a read. If that finds nothing, a pop of the proxy waits for the next frame.
- Output in a transfer counts as undelivered, and a close waits for it.

Handshakes use the same transfers, on threads with a nice value of 5. Connections that end get 12 reads per turn ahead of the others, instead of all at once.

## Results

Measured with `benchmarks/server_cores.py` on an idle machine, one run each, before reads executed on arrival. Three servers have 1,000 unpipelined TLS connections each.

| Variant | ops/s per server at saturation |
|---|---|
| 0.3.0, four cores | 31,700 |
| Four cores, `io-threads` 0 | 31,900 |
| Four cores, threshold 16 | 95,100, and 113,000 at a lower offered rate |
| Four cores, threshold 4 | 101,600 |
| Twelve servers on the same twelve cores, per four cores | 99,000 |
| One core: 0.3.0, and now | 24,600 and 27,900 |

Six servers that share nine cores gain nothing: 256,000 ops/s with the threads, and 264,000 without. The threshold of 6 lies between the measured ones.

Beside 8,000 handshakes, the slowest write of an established client took 6,964 ms before, and 6, 12 and 17 ms afterwards; the last run had a profiler. With all nodes on one core it took 7 and 15 ms.
These runs predate X25519, whose own gain is not measured.

## Wrong guesses

- The handshake threads used 1.9 ms per connection, and the guess was the kernel. The profile showed P-384: the TLS library prefers it to X25519.
- The threshold began at 16 transfers per turn. At 50,000 ops/s per server, 4 lowered the p99 of reads / writes from 4.6 / 6.1 to 2.6 / 3.9 ms for a third of a core more, and
  raised the saturation from 95,000 to 102,000 (one run each).

## Not done

Frames between servers are still written by the event loop, as are replies above 64 KiB. Connections with input in every turn [stay on the loop](cached-hot-path.md).

## Cores per server at a79fa6c6

`benchmarks/server_cores.py` runs `peak.json` over unpipelined TLS connections, 1,000 per server. These are single runs on a slower machine than the others on this page:

| Servers | Release 0.3.0, ops/s | Now |
|---|---|---|
| Three, with one core each | 74,000 | 84,000 |
| Three, with four cores each | 95,000 | 285,000 to 305,000 |
| Twelve, on the same twelve cores | | 298,000 |
