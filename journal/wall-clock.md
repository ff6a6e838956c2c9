# The wall time is a range

`doubtful-expiry.md` replaces the rules below, except for the range itself.

## Problem

A server kept one trusted offset between its monotonic clock and the wall time: the median of its own and its peers'
clocks, recomputed once per second. That ended TTLs early in three ways. Each has a script in `tests/scripts/clocks.rs` that
fails on the old code.

1. **Drift.** The offset and the peers' samples aged on a monotonic clock that may be 10% off. Seed 12043425 expired a key
   0.26 s early.
2. **A tie.** Of two disagreeing clocks, a server without an earlier time took the earlier one. That is safe for deciding that a
   deadline has passed, and unsafe for setting one. `RKV.ONCE` had a special case for it, and TTLs had none.
3. **A false majority.** The last sample of a clock that had just been corrected, and a second clock that had just jumped,
   outvoted the primary.

## Options

Only the chosen ones were built.

| Option | Outcome |
|---|---|
| Recompute the offset at every tick | Rejected. A sample over a slow link is hundreds of milliseconds wide, and the offset would drift freely inside it |
| Move the offset with the local wall clock, unless its change exceeds what drift explains | Chosen for 1 |
| Give the manager a vote | Rejected. Small clusters put managers on the servers' hosts. One wrong clock would then have two of three votes whenever a server is down, and could expire an hour of data |
| Refuse TTLs during a tie | Rejected. Sessions could not be written while a server is down and a clock is wrong |
| A range: expire by the earliest time, count a TTL from the latest | Chosen for 2. It needs no third clock. `max_wall_lag_ms` therefore stays, as `latest_wall_time`. Adding a lag was also wrong when partition time was already correct |
| Let the manager only lower the latest time | Chosen as well. Without it, a clock an hour ahead makes TTLs an hour too long, which the checker forbids |
| Follow a jump of the majority only after 2 s, twice the lifetime of a sample | Chosen for 3 |

## Measurements

All are simulated, with the checker's tolerance unchanged. The stress generator was a temporary edit of `swarm.rs`: three or four
servers, drift on all, a skew of exactly +50 or -50 ms, one wall clock or another wrong throughout (mostly ahead), and bursts of only
crashes, freezes, slow, held and split links and rate changes. The swarm keeps the continuous jumps in one seed of 16.

| Plans | Wrong answers before | First version | Final |
|---|---|---|---|
| `key_expires_early_with_drifting_clocks`, 500 latency seeds | 2 | 0 | |
| Swarm with continuous jumps in every seed | 1 of 4,000 | 0 of 10,000 | |
| Stress | 31 of 5,000 | 1 of 20,000 | 0 of 30,000 |

## A mistake in the first version

When one middle clock jumped out of the range, the range collapsed onto the other. In seed 31013901 the range was an hour wide,
and the other clock was a delayed sample from just before its correction. An `RKV.ONCE` request was applied twice. Ignoring
a clock now leaves its bound where it is (`ignored_clock_narrows_the_wall_time_range`).

## What remains

A server that has never seen a majority can still be misled by two clocks that are wrong in the same direction within the delay of
one frame. To that server they look like two clocks that agree. The swarm permits such schedules.

Another 30,000 stress seeds on the final code showed one (`open/consecutive_jumps_mislead_a_restarted_server`). It fails 3 of 60 latency
seeds with 69 ms between the two jumps, and none of 200 with 290 ms or with one jump. The rule that ignores a jumping clock probably
prolongs the error, since it then ignores the correct one. Untried: apply that rule only to a range that is older than a sample can be.
The same run had one history without a verdict, which is not diagnosed, and one outage (`last_verified_member_receives_nothing`).

## A step before the first vote

Both guesses about `consecutive_jumps_mislead_a_restarted_server` were wrong: the one above, and a second one that the clock had jumped to
the far end of a wide range. A veto by the manager for that case changed nothing (51 of 1,000 seeds, and the same trace hash). Printing
the votes showed that the step came *before the first vote*, so there was no range to contradict. The server now keeps its clock without
steps from its start. If the manager confirms that time at the first vote, it becomes the range, and the step is disputed as usual. The plan
then fails 0 of 1,000 seeds. Starting from the manager's time alone would let one wrong manager delay expiry after each restart.

The plan without a verdict passes on three later builds. On the one nearest to the failed run, the check takes 74 s, and that run had
shared its cores several times over. We cannot prove that it is the same history.

## A stop of the monotonic clock

The audit paused all nodes for 8 s with stopped monotonic clocks. A `SET k 1 EX 6` just afterwards was gone at an age of 2.4 to 3.4 s,
in 12 of 12 trials. The range is an offset from the monotonic clock, so the stop looked like a jump of every wall clock, which is disputed
for 2 s. After a stop of 700 s, the simulator applied an `RKV.ONCE` request twice.

| Option | Outcome |
|---|---|
| Raise the latest time during any dispute | Rejected. It misses the time before the first vote, and clocks that jump one after another would lengthen TTLs by their error |
| A separate hold for writes with a TTL | Not needed. A step already drops the leases, so every request waits for a frame from each backup that follows the step |
| Discard the samples from before the step, and vote anew | Rejected by reasoning. The first vote would have two or three clocks, so two wrong ones among forty could expire data |
| Let the latest time follow the step until samples from after it refute it; move the earliest time only with a majority of all samples | Chosen |

The rule is safe without the lease, which only keeps a wrong clock from lengthening a TTL. It has no false positive under one wrong clock,
because the local clock and a sample from after its last step were read at the same time in effect. Samples that precede a step can form
a false majority, and still wait for the dispute timeout. Three details were necessary:

- A peer that was stopped too must not answer with the time from before the stop. Each turn now compares the two clocks, not only each tick.
- A backward step drops the leases as well. It makes the samples obsolete, so it needs the same wait.
- A manager's sample from before the step must not limit the latest time, or one bound of a tie never follows.

Wrong guess: that keys would then also expire on time. In 2 of 2,250 plans with stops, a key scan listed an expired key. The peers that
had died or gone idle just before the stop kept their old votes for 1 s. That is the price of the majority, so the checker now allows expiry to
be late by the stop in those plans, and no earlier than before. Scripts require timely expiry when all members answer.

The audit's experiment on real processes now keeps 8 of 8 keys, with TTLs that are right within 10 ms; the former code lost 8 of 8. The simulator
passes 5,625 plans with stops, and needs 35 seeds to catch `stop_is_taken_for_a_wrong_wall_clock`.

If the wall clock stops too, only a peer's frame shows the stop. The latest time then follows the peers at once, and the earliest after
the dispute. The swarm stops only monotonic clocks; a unit test covers this case.

## A sample from before a step confirmed it

Swarm seed 616994: a primary's wall clock was an hour ahead when it crashed, and 50 ms later that of its successor stepped ahead too. The successor's only sample was
the dead primary's. It took the two clocks for a majority that confirms a stop, skipped the dispute, and TTLs then stood still. Only a sample that was requested after the step now
confirms it: 0 of 600 latency seeds fail instead of 32.

## A stop beside a wrong clock

Seed 27675 stopped all monotonic clocks while one of the two members' wall clocks was an hour ahead. Both clocks then contradict the range, the server takes the later one, and a TTL
ended an hour late. Trusting the length of the local step when the peer confirms it cured the case of a wrong local clock (5 of 100 latency seeds failed instead of 34). But if the peer's clock is
the wrong one, the same readings could mean that the local clock was set back during the stop, and choosing the earlier time would end TTLs early. The change was not kept. The manual
states the limit, and plans with both a stop and a jump check only that no TTL ends early.
