# Request scheduling in the server

## Problem

A stock connection needs its replies in order and its commands applied in order within a partition, while writes take a
commit round trip, reads may need a disk load, and any partition may stall for seconds. Memory must stay bounded, and
client work must not delay beacons: a turn longer than the 150 ms lease causes a false failover.

## Order

Three designs were considered for a read that follows an uncommitted write on its connection. Only the third was built,
so there is no comparison by measurement.

1. Stop the connection until the write commits. A pipeline of n alternating writes and reads then takes n/2 commits.
2. Park only that read. Later writes to the partition must wait behind it, so one hot partition has the same cost.
3. Run the read against committed plus pending state, and delay its reply until those entries commit. Its reply could
   not leave before the earlier write's anyway.

A reply of the third kind counts as an uncommitted predecessor too. Otherwise a second read, issued after the
connection's own write has committed, could return an older value than the first.

The lease is checked once for such a reply, right after execution. A valid lease at that moment shows that no other
primary has written, so the read can be ordered directly after the entry that it waits for.

The clock is read after every read, not once per batch. A batch would need a way to take replies back out of the output
buffers, and the same reading also drives the turn budget and the slow log.

## Demotion

An exactly-once write that is uncommitted at a demotion is not answered with a redirect, although that was the first
plan: a redirect promises "never applied", and the client would report a later timeout as a clean failure. It gets the
new route followed by `UNCERTAIN`, on which the client retries at once.

## Memory

The first version had a per-connection output limit, and closed the largest connection above a total limit. Two things
were wrong with it.

- A client that sends a whole pipeline before it reads would deadlock, because the server stopped reading at 16 KiB of
  backlog. This was found by inspection. Such a connection may now buffer 32 MiB while memory is spare.
- Ordinary load reached the total limit. `valkey-benchmark -t set -c 50 -d 8000000` made the server close 30
  connections (measured). Large requests now reserve 8 MiB and queue for it, and a large read reply is discarded and
  computed again when memory is spare. The same command then closed none.

## Turn length

With admission in place, that benchmark caused a failover or an eviction in 5 of 5 runs, with logged turns of 188 to 234 ms.
`perf` put 82% of the event loop's samples in the kernel, clearing new huge pages. The copy of a request that had to be
parked was not charged to the turn, and the eight admitted requests completed together. After charging it, and reserving
the input buffer at admission, the longest turns of three runs were 322, 33 and 123 ms, with one failover and one eviction.

The remaining long turns are not explained. The machine had a load average of 50 to 60 on 32 cores. One candidate is that
a single 8 MiB write is copied into fresh memory several times, which no budget between requests can divide.

## Overload

Measured once on the same busy machine, with 3 servers, 64 partitions and the peak mix on 20,000 keys per service, 5 s
per rate. Latencies from this run mean nothing.

| Offered, ops/s | Completed, ops/s | Highest resident memory of a server |
|---|---|---|
| 300,000 | 268,000 | 244 MB |
| 900,000 | 365,000 | 305 MB |

The two runs together had one eviction and no failover.
