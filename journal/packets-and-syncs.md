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

## The client's bare acknowledgements

A load machine sent 1.7 packets per request. Each of its connections carries 19 requests per second, so about half of the gaps exceed Linux's delay of an acknowledgement, 40 ms. After such a gap
Linux also stops delaying, and acknowledges the next reply at once. The client now clears `TCP_QUICKACK` when it writes after a pause.

| Requests/s per connection; measured on loopback | Bare acknowledgements per request, before | After |
|---|---|---|
| 19, `rushkv bench`, three runs each | 0.70 to 0.71 | 0.44 to 0.45 |
| 5, a script with replies after 5 to 13 ms | 0.94 | 0.77 |
| 94, the same | 0.23 | 0.22 |

**What stands in the way of three packets.** The rest are the gaps above 40 ms, which no socket option lengthens, and one acknowledgement per two small segments: 0.16 to 0.27 per frame between real servers.
With 150 clients and 300 servers, a request and its reply therefore cost about 2.55 packets, and paced frames about one more. Pacing the client cannot help at gaps of 53 ms. Only datagrams, or fewer clients, would.

## CPU time at 2,833 ops/s per server

The target was half of release 0.3.0. Nine servers on otherwise idle cores, over loopback, where no frame is paced; measured, one run each.

| Build | µs per operation | System calls | Context switches | Read p50, ms |
|---|---|---|---|---|
| 0.3.0 | 196 | 12.3 | 1.3 | 0.56 |
| bd5493ab | 174 | 14.0 | 1.7 | 0.42 |

Sending takes 38% of the time, including the delivery on loopback, sleeping and waking 17%, receiving 9% and the log 8%. No function of the server exceeds 1.1%. An operation needs 3.6 frames (simulated), and sharing them needs a wait
of about 1 ms, more than twice the read's latency. On the real machines, pacing did not lower the server's CPU time either: 0.33 to 0.37 cores with it, 0.34 and 0.35 without. The target is missed.

## Removing the pause of the log

Without the pause, the simulated write p50 falls by 0.7 ms with paced frames. c46249b4 removes it, and was reverted: the measured gain was 0.4 ms at the price of a third more syncs, and on those machines each wake-up adds latency.
Two scripts fail with that commit, because their traces change. In `full_disks_refuse_writes_until_there_is_space`, only one backup runs out of space and is evicted, so the write rightly succeeds.
In `pipelines_with_pauses_are_applied_once_through_drains_and_unreliable_frames`, a pipeline gets `TIMEDOUT` and is not applied, which was not diagnosed.
