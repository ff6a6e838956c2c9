# What a request costs a machine

**Problem.** The target was half of the packets of e7d3e26 at 2,833 ops/s per server. An earlier count had 8,000 per second against 5,900, and
probes were the suspect. All figures are measured, per second and server machine, with one run per row.

## Packets by kind

30 servers in three zones, with 18 peers each, and 15 load machines. The machine's TCP counters include its tunnel, so the count is that of the interface.

| Build | All | Frames with entries or acknowledgements | Probes and their answers | Replies and bare TCP acknowledgements | Turns | Syncs |
|---|---|---|---|---|---|---|
| e7d3e26 | 5,479 | | | | 3,086 | |
| c38a4ce | 5,728 | 1,854 | 426 | 3,448 | 3,220 | 874 |
| c38a4ce, timeout fixed at 48 ms | 5,401 | 1,876 | 172 | 3,353 | 3,242 | 906 |
| Timeouts from the tail, two runs on other machines | 5,589; 5,615 | | | | 3,075; 3,036 | 851; 852 |

The guess was wrong: probes are 7% of the packets. The 8,000 did not reproduce; that run had no zones, and so more peers. Retransmissions
and commit notices were 15 per second. On the four connections that were inspected, 13 to 17% of the segments were bare acknowledgements. Linux sends one
for every second small segment that has had no reply in between, and no socket option prevents that.

**The target is out of reach without waiting.** Each request needs a reply, and each write two entries and two acknowledgements: 4,870 packets. A
connection carries 100 to 190 messages per second here, and a client's connection carries 14 with 300 servers. Halving the packets needs two per packet, and so a wait
of 5 to 70 ms, against a round trip of 2.3. By calculation, a wait of a quarter of the round trip would merge 1 to 10%. It was not built. Datagrams would save the bare
acknowledgements, at the price of a transport with its own encryption and congestion control.

## Syncs

With the data in memory, so that syncs are free, the read p99 fell from 18.8 to 13.7 ms, and the machine's CPU use from 1.28 to 1.14 cores. The
log therefore now pauses after a sync, for the shortest round trip or twice the shortest log write, whichever is less.

The first comparison created a new cluster for each run, and suggested a large gain: a read p99 of 14.4 ms with a long pause, against 17.3 and 20.4 without. That
was mostly chance, probably the placement of the hot keys. These runs restart the same 66 servers, and are listed in their order:

| Pause | Syncs | Machine cores | Read p50 / p99, ms | Write p50 / p99, ms | False failovers |
|---|---|---|---|---|---|
| None | 722 | 1.36 | 3.4 / 30.2 | 11.7 / 56.3 | 1 |
| Doubled | 354 | 1.29 | 3.4 / 29.6 | 12.8 / 56.2 | 14 |
| **As built** | 546 | 1.33 | 3.5 / 28.4 | 12.0 / 50.1 | 3 |
| None | 741 | 1.35 | 3.6 / 26.8 | 11.4 / 45.6 | 0 |
| Doubled | 344 | 1.31 | 3.7 / 29.8 | 13.4 / 55.6 | 18 |

The pause saves a quarter of the syncs and 2% of the machine, costs a write about 0.4 ms, and has no measurable effect on the p99. The doubled pause costs
more than it saves. In these runs 0.2% of the reads count as failed, because their keys had not been preloaded.

## Connections

A failover made the successor connect to the other backup, which takes a name lookup and two handshakes. With 300 servers, those two have rarely
exchanged a frame before. The first backup now sends one frame to the others at each change of configuration. Its gain was not measured by itself.
