# The event loop and the peer transport

**Problem.** A system call or a wake-up costs 5-30 µs here, and the budget per request is 10 µs. Leases also need
beacons to leave on time when clients overload a server, and links to return soon after a network split.

## System calls

- Polling is edge-triggered, and a short read is taken as proof that the socket is empty. The exception is the end of
  the input, which can arrive in the same event as the last bytes; the stream remembers that flag and reads on.
- rustls can read from the socket itself, but only a few KiB per call. The stream reads once into a shared buffer and
  feeds rustls from there, so TLS adds no read call.
- A worker writes to the eventfd only if the loop has announced that it sleeps.
- One connection per pair carries both directions, so TCP acknowledgements ride on replies.

Measured with `strace -c` for 2 s on one of 12 servers under load: 2,967 `recvfrom` and 3,211 `sendto` calls, none of
which failed with `EAGAIN`; 571 log batches, each with one `pwrite64` and one `fdatasync`; 243 `write` calls, which
include every wake-up. These choices were not measured one at a time.

mio rounds timeouts up to whole milliseconds. For a deadline less than 1 ms away the loop sleeps in `ppoll` on the epoll
descriptor instead. A timerfd would cost a call whenever the deadline changes.

## Reconnection after a silent split

TCP doubles its retransmission timeout, so a link can stay dead after a split for as long as the split lasted. Peer
sockets therefore have a `TCP_USER_TIMEOUT` of 1 s (5 s for copies), a connection attempt ends after 500 ms, and the
backoff between attempts stops at 160 ms.

Measured once per length, with TLS, between two network namespaces whose bridge port was detached:

| Split | First frame after healing | Cluster healthy after |
|---|---|---|
| 0.7 s | 0.01 s | 0.49 s |
| 3 s | 0.04 s | 0.19 s |
| 7.3 s | 0.28 s | 1.52 s |
| 14 s | 0.12 s | 2.22 s |

A timeout is not reported as `PeerUnreachable`; only a refusal, a reset or a close is.

When both nodes dial at once, both send on the connection that the lower address opened. The other node half-closes
its own only after it has received data on the preferred one. Closing at once would be simpler, but it loses frames,
and the preferred connection may be a dead one from before a restart.

## Priorities

Engine writes run at nice 5 and bulk jobs at nice 10. `SCHED_IDLE` was rejected without a test: checkpoints free memory
and copies restore redundancy, so both must progress on a saturated machine.

## The cost of TLS

Two 3-server clusters ran at the same time at 20,000 ops/s, one with TLS and authentication on all connections. Its
event loops used 8.0, 8.9 and 8.1 CPU-seconds against 7.2, 8.0 and 7.6: 7-11% more, preload included. The machine's
load average was above 60, so the latencies say nothing. The cost at saturation was not measured.

## Fault injection

Stalling a disk or cutting a link from outside needs root (device mapper, netfilter), or a proxy on every link, which
changes the latency under test. `--fault-file` does both inside the driver, at the cost of one empty loop per frame and
two atomic loads per job. It does not exercise TCP's own behaviour, which the namespace test above covers. It is off by
default, since whoever can write the file can stop the node; turn it on for fault tests and outage benchmarks.
