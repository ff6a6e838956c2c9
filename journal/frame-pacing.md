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
