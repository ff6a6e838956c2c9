# The round trip of a write with a TTL

**Problem.** A write that starts a TTL first waits for one round trip to the backups, which shows a stop of both clocks of the primary. Such writes are 45% of those
in `peak.json`, and they set its write p99. The goal was to remove that round trip and keep the guarantees of `docs/reference/clocks.md`.

## It cannot be removed

Suppose that a write is acknowledged after one round trip. Each backup then stores it before it hears any clock but the primary's. One surviving backup may take over, and
must commit whatever may have been acknowledged. Consider backup B in two runs, with a stop of length S:

| Run | Events | Required deadline |
|---|---|---|
| 1 | The write is sent and acknowledged at T. Both clocks of B stop. The other members fail | T + TTL. A later one shows the key too long |
| 2 | Both clocks of the primary and of B stop at T. The write is sent at T + S and reaches B. The other members fail | T + S + TTL, unless B drops the write. An earlier one expires the key early |

B has the same log and the same clock readings in both, so no rule at B satisfies both. With the round trip, the other backup reveals the stop of run 2 before the entry exists.
[A model](#the-model) confirms the argument. It covers every variant that was considered:

| Design | Where it fails |
|---|---|
| Send the probe with the entry, and acknowledge after both answers | B commits the unacknowledged write of run 2, and a retry is then acknowledged |
| The backups refuse an entry whose time is behind | B shares the stop, and accepts it |
| The primary logs the entry only after the answers | It protects the primary's log, not that of B |
| The primary appends a correction before it replies | It fails first |
| The successor restarts the TTLs of its uncommitted tail | That prolongs the key of run 1 by the outage |
| A correction by the receipt times of all members | B has only its own |
| The native client sends its time | It may share the stop |
| Reuse a confirmation of earlier reads | The stop can follow it. Reads and writes that arrive together already share one probe |

The backups could exchange their clocks before they sync. That saves half a round trip for two more packets, and was not built.

## What was built

The wait is cheaper. Each such write used to create a queue for its partition, and every answer of a backup visited its replica. Now the writes of all partitions with the same
backups share a queue. That queue only schedules the next attempt, which checks the round trip for its own partition as before. Its gain is in [the hot path](cached-hot-path.md).

## Writes that meet a deadline

`INCR` or `RPUSH` on a key with a deadline depends on the time too, and [waits for the same round trip](bugs/0.4.0-N1-write-after-clock-stop.md). Three servers on four shared cores, tmpfs and loopback (measured):

| `INCR` | Before | After |
|---|---|---|
| Key with a deadline: median of one client | 232 µs | 334 µs |
| Key without one | 234 µs | 248 µs |
| Key with a deadline: 50 clients, three runs | 49,000 to 69,000/s | 40,000 to 53,000/s |
| Key without one | 61,000 to 69,000/s | 49,000 to 56,000/s |

Other builds ran on that machine, and the two executables differ in other changes too, so compare the rows of one column. A write without a deadline gains one comparison.
In nine runs each of one commit with and without it, the medians were 49,900 and 46,700/s, within a range of 39,000 to 61,000. `peak.json` has no write that meets a deadline.

| Design without the round trip (reasoned) | Where it fails |
|---|---|
| Trust a deadline that is far ahead | A stop has no bound |
| Check the time that the commit's acknowledgements carry, and repeat the write if its key had expired | It would do for `RPUSH`, whose effect vanishes with the key. But the entry has committed: `PERSIST` and `RENAME` outlive the deadline, and the feed, the standby and the exactly-once record have the wrong result. A successor then repeats the recorded reply |
| The same, only for plain commands that keep the deadline | It still feeds a write that never happened, and excludes the native client and the proxy |
| Put the deadline into the entry, and let each backup refuse it by its own clock | The row "the backups refuse an entry" above: a backup that shares the stop accepts it, and takes over. It also needs a new entry format, and a way to drop an entry within a tenure |

## The model

`rushkv-model/tests/ttl_origin.rs` checks one write, one stop of both clocks of any members, delayed frames, and a takeover by either backup at any moment. It has two values of time and no liveness.

| Design | Round trips | One member stops | Two stop |
|---|---|---|---|
| **Probe first** | 2 | Correct | Correct |
| Append at once, and hold the reply until the answers have come and a correction has committed | 1 | Early expiry | Wrong |
| Also: a backup refuses an entry whose time is behind its own | 1 | Correct | Wrong |
| Also: a successor restarts the TTLs of its uncommitted entries | 1 | | Late expiry |
| Instead: a backup stores the entry only after it has heard the other backup | 1.5 | Correct | Correct |

All eight combinations of the three rules with one round trip fail if two members stop. Clock evidence from earlier frames is the combination without any rule: a bound on the drift says nothing about a stop that follows the evidence.

The third row would fail only if the primary and a backup stop together, and that backup then takes over before the correction. It still weakens a guarantee of 0.3.0, and needs a correction entry for any script, and a new format.
The last row needs both too, and frames between the backups, for half a round trip. Neither was built. On 300 real machines, the wait took 15 ms of a TTL write's 38 (means inside the primary, measured).
