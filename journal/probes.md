# Probes follow the traffic

**Problem.** One request made its two pairs probe every 16 ms for 2 s, and so did every suspicion. Two requests per second and server caused 760 packets/s (measured, 60 servers).
On shared cores, late heartbeats caused suspicions, their probes caused late heartbeats, and the storm outlasted its load.

| Option | Packets/s | Verdict |
|---|---|---|
| A fixed activity of 50 ms | 108, in an earlier experiment | Not built. A pair with bursts would be unwatched between them |
| Each use adds 50 ms, up to 2 s | 144 | Three probes after an isolated request detect nothing of value |
| **Only a use within 100 ms of the previous one adds 50 ms** | 45, 45 | Chosen. The figure includes placement groups, and a last frame that announces the end of the activity |
| One peer watches each server that has any clients | About 140, estimated | Built later, for stock clients only, because it costs 4 ms ticks |

A suspicion now causes one check, which ends with the first answer. No probe extends an activity, so nothing feeds itself. The run with 300 processes was not repeated.

## Keeping the failover fast

An idle pair learns of a failure from three hints: a hedge, a version read that the native client sends after 10 ms of silence, and a message of any peer that has found the server unreachable.
The version read needs no new frame, so servers of 0.3.0 understand it. A stock client sends no hint, and waited 150 to 550 ms for the manager's list of suspects. One backup now stays active for 2 s after
its request. With three simulated servers, the last partition fails over within 80 ms, for at most 150 frames per second. In a group of nine, a peer in the watcher's zone needs one timeout more.

A peer spreads its suspicion only after the timeout. Spreading it at half of the timeout would save 12 ms, but machines that stall exceed that five times per second.

## Surprises

- **A request at an idle server used the clock of the last tick**, up to 50 ms old. Its probe looked that late, which had raised timeouts to 76 ms. The 2 s of activity had hidden this.
- An idle pair does not know that its peer is overloaded, and would check it with the shortest timeout. A server now tells its peers when its saturation changes. Two failovers in the simulated overload
  suggested this, but they vanished with another change, so it is a precaution.

## A shorter silence before the probe

A follower waited 20 ms before it started its timeout of 24. It now waits for eight mean gaps between frames, three times the peak latency, and at least 4 ms. Machines that stall keep the 20 ms.

| Longest write after a freeze, ms | Before | After |
|---|---|---|
| Simulated, 12 servers, 100,000 ops/s: a primary | 50 | 34 |
| The same: a backup | 29 | 29 |
| Measured, 6 servers, 50,000 ops/s, three trials | 51 to 55 | 32 to 33 |

The machine was busy: an older build had 27 to 38 in the same series, and another series had 48 to 93 against that build's 42 to 56. So the measured gain is not established.
The target of 30 ms needs a timeout of about 18 ms. Bulk loads have turns of 20 to 29 ms, so that needs probes to be answered outside the turn.
At 300,000 ops/s on six cores the change took 34 to 45 ms, and its backlog made that 77 to 127.
