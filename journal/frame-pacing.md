# Pacing the frames between two servers

**Problem.** At 2,833 ops/s per server, a request cost 4.3 to 4.6 packets: two for the client, and the rest mostly for the probes of reads and their answers. On machines whose packets are
expensive, that used 90% of each event loop. The target was 3 packets, without a cost on a fast network. All figures are simulated, on `small-machines` with seed 1.

## Options

| Option | 60 servers: packets | Read p50 / p99, ms | Write p50 / p99, ms | Median event loop |
|---|---|---|---|---|
| None | 4.63 | 8.3 / 29 | 15.0 / 45 | 90% |
| A gap of one shortest round trip between frames (`map-distribution.md`) | 3.4 | 7.2 / 24 | | |
| A frame waits for the answer to the previous probe, and every probe is answered at once | 3.42 | 6.9 / 23 | 13.5 / 36 | 68% |
| **The same, but of two crossing probes only one is answered at once** | 3.12 | 7.1 / 23 | 13.8 / 37 | 60% |
| The same, with a bound of eight round trips instead of four | 3.12 | 7.1 / 25 | 13.8 / 39 | 60% |

A fixed gap delays the answer as well as the probe, and needs a timer per frame. Waiting for the answer needs none, follows the actual round trip, and never delays a client that waits for each
reply. Entries and acknowledgements travel in the same frames. In the third row, two probes that have crossed keep crossing, so the pair stays at two frames per round trip.

With 300 servers, the packets fell from 4.29 to 2.98, the read p99 from 41 to 35 ms, and the write p99 from 54 to 49. The longest turn of the small `overload` fell from 46 to 26 ms.

## When it is off

With 18 servers and processors that are nine times faster:

| Network | Pacing | Packets | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|
| With packet queues and stalls | Off | 5.5 | 4.8 / 17 | 10.0 / 27 |
| | On | 3.0 | 5.8 / 19 | 11.9 / 30 |
| The same round trip without them | Off | 5.6 | 4.1 / 5.1 | 8.8 / 19 |
| | Bounded by half of the tail above the floor | 4.0 | 4.7 / 6.4 | 9.8 / 20 |
| | Bounded by half of the tail above four floors | 5.6 | 4.1 / 5.1 | 8.8 / 19 |

The product uses **the whole tail above four floors**, which is also zero on that network. The half left 60 servers at 3.23 packets instead of 3.14.

A server cannot measure what a packet costs its machine or its network. It can see that round trips often take many times their floor, and a delay of one round trip is then small against the p99.
The second row is the price where that guess is wrong. Below a floor of 0.5 ms there is no pacing: `held-reads.md` measured no gain there.

## Real sockets

Three servers at the fleet's rate per link, behind a delay line in user space: round trips of 1.9 ms, and a stall of up to 20 ms about every 300 ms. Measured, one run each, on a busy machine.

| Per request | Frames | Their bare TCP acknowledgements | Client packets | Their acknowledgements | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|---|---|
| Before | 2.7 | 0.62 | 1.7 | 0.51 | 6.0 / 24 | 8.3 / 28 |
| Paced | 1.0 | 0.14 | 1.7 | 0.47 | 7.1 / 24 | 11.6 / 29 |

Alternating frames acknowledge each other. The simulator counts no bare acknowledgements.

## Confirmations by the manager

With 18 and 60 servers the manager confirmed 0.7 to 1.2% of the reads, nearly all during the stalls of hosts. A read now also waits for the tail of the manager's own round trips, or at most twice its peer's tail.
Three seeds per size then had 0.4 to 0.9%, with the same p99. The earlier figure of 2.5 to 3% did not reproduce.

## The first two seconds of a load

With 300 servers, the first 2 s had a read p99 of 347 ms, and 379 with pacing. Links without traffic have no tail, so nearly every server asked the manager for confirmations. The leader allowed 50,000 requests per second,
and could answer 14,000. Each late request was repeated every 12 ms to all five managers. Heartbeats and evictions then waited too, and the leader lost its term.

The leader now allows 10,000 requests per second, and repetitions slow down to an eighth. Together they give 43 ms; they were not measured separately. After the loss of a zone of 100 servers,
the reads of the other 200 are confirmed every 20 ms instead of 4, until the evictions.

The model exaggerates such a collapse. A host's packet queue takes each message at its departure time, so the replies of a leader's turn of 170 ms block their receivers' queues until then. Charging them at the start
of the turn lowered the read p50 of 60 servers from 7.1 to 6.4 ms. The profile was fitted with that error and already underestimates the p99, so it stays.

## A queue that never empties

With 1,500 clients on 9 servers, the hosts' packet queues are always full. The floor then rises with the tail, and the pacing can turn off. A further delay of half the floor above 3 ms lowered the packets from
6.6 to 6.1 and the read p99 from 1,000 to 910 ms (means of two seeds). It ended no overload, and would delay every distant link, so it was not kept.

## Pacing only where it shortens a queue

**Problem.** The rule above took any long tail for congestion. On the real fleet the tail comes from stalls, which pacing does not cure, and the write median was twice its floor.

### On real machines

Measured on 36 machines at 2,833 ops/s per server, in three alternating runs. `reads` (b84e2c5f) let entries and acknowledgements leave at once. The shortest round trip was 0.6 ms, and the median 2.

| `--frame-pacing` | Read p50, ms | Write p50, ms | Packets/s per server | Cores per machine |
|---|---|---|---|---|
| `all` | 8.2, 7.6, 7.8 | 14.0, 12.3, 12.2 | 6,900 to 7,500 | 1.52 to 1.64 |
| `reads` | 8.8, 8.2, 8.3 | 13.1, 12.2, 12.2 | 8,100 to 8,200 | 1.60 to 1.66 |
| `off` | 5.8, 7.5, 6.6 | 9.5, 12.4, 10.4 | 11,400 and 12,500 | 1.66 and 1.68 |
| The floor | 5.0 to 6.1 | 6.3 to 7.8 | | |

The p99 followed the floor in all. The simulator had promised `reads` a gain of 1.6 ms, which the machines did not show, so it was removed. A paced write therefore still waits before each of its frames.

### Simulated variants

The small `small-machines`, means of three seeds. From the second row on, all links were paced throughout.

| Variant | Packets per request | Read p50 | Write p50 |
|---|---|---|---|
| Before | 2.92, at most 3.03 | 6.8 | 13.4 |
| No link loses its pacing while its tail is under eight floors | 2.81, at most 2.83 | 6.8 | 13.4 |
| Also: entries and acknowledgements wait at most half a floor | 3.23 | 6.8 | 11.8 |
| Instead: one such frame may overtake each probe, within two thirds of a floor | 2.99 | 6.8 | 12.4 |
| Instead: **any frame waits half a median round trip after the previous one** | 2.73 | 6.9 | 13.5 |
| Without any pacing | 4.62 | 7.0 | 13.4 |

The first change removed the spread between traces. The gap helps because a probe that closely follows a plain answer crosses the peer's next one. It must not derive from the floor of failure detection,
whose samples include the pacers' delays, so the pacer has its own estimates.

### The signal

Simulated with 18 servers and clients, 15 µs per event, and a cost per packet that leaves the hosts' queues 52% or 94% busy without pacing. Read p50 / p99 in ms, means of two seeds. The last row ran for 25 s, the others for 9.

| Rule | 20 µs per packet | 45 µs |
|---|---|---|
| Always | 6.0 / 21 | 6.6 / 25 |
| Never | 4.8 / 22 | 28 / 178 |
| The median exceeds five floors | 4.8 / 22 | 9.8 / 136 |
| The median exceeds its lowest recent value by two thirds | 4.9 / 21 | 6.8 / 84 |
| **By half. A new link starts paced, and the pacing lasts 5 to 10 s, by link** | 4.9 / 21 | 6.6 / 29 |

The floor is a poor reference: the real median was three floors without any queue, and the simulated one under two. A link that starts unpaced under load learns its baseline inside the queue, and gets few samples there.
The event loop has its own signal, because its queue raises the round trip little before it saturates. With half of the time in turns as the threshold the scenario has 2.76 packets (at most 2.79 in five seeds); with 60% and the five floors it had 3.2.

The price is the second column's p99, and 3.8 instead of 3.0 packets there. **Where nothing queues, the product now misses the target of three packets on purpose.** With 60 servers the scenario has 3.05 (3.14 before), and with 300 it has 2.89.
