# The planner

**Problem.** Repair, failure domains, load and replica counts pull in different directions, and measured load
is noisy. The planner must still stop moving, copy little, and never delay a proposal.

The alternatives below were rejected by reasoning, not built. Figures are from the planner's model cluster.

## Lexicographic costs instead of one weighted cost

A weighted sum needs tuning, and lets many small gains in one term buy a copy for another. We ordered the
costs, and restricted each pass so that it cannot raise an earlier one. The restriction that matters is that
count and byte balancing move only backups: they cannot change load, so they cannot restart the swaps. 400
random sequences of 12 events all settle.

## Paths instead of a flow solver

Minimum-cost flow is exact for counts, but partitions have unequal, indivisible loads. We search for one
shortest path at a time, and check a load ceiling at each hop. With Zipf exponents from 0.2 to 0.99 the
busiest server ends at 1.00 to 1.11 times the lower bound, against a target of 1.15. The upper figure is the
trigger (1.07 x 1.04), not a limit of the search.

A limit of 1.07 times the mean would forbid even counts when servers have few primaries: 4 against a mean of
3.2 is 1.25. The limit is therefore at least the load of the rounded-up count.

## Freeze the input, not the output

Hysteresis in the planner is not enough for "no move in ten minutes": noise occasionally makes a blocked count
swap feasible. A cool-down would only space such moves out. We freeze each partition's estimate until it
leaves a band of about five standard deviations, so steady load gives identical input, and an identical input
is not even planned again. The cost is blindness to drifts within the band, 13% at 400 ops/s.

Estimates were first published after 8 samples and frozen after 16. With 20 s from a shift to the steady phase,
5 of 6 seeds of the small `shifting-load` then still made 1 to 5 moves, and four had a busiest server at 1.16 to
1.20. With 6 and 12 samples none moved, and the busiest server was at 1.06 to 1.10 (simulated; the two constants
were not tried separately). A burst of 6 s is still ignored, and the band is still five standard deviations.

## Plan everything, release what fits

Choosing each copy among the servers with a free budget moves replicas between old servers while the new ones
are busy. We plan all copies without budgets, and release those that fit. For 30 servers joining 300 that
takes 540 copies; joining one at a time, 570. The target was 615.

The budget is in bytes with a minimum of two copies. A fixed count of two would need hundreds of planning
rounds for 1,024 tiny partitions; with up to 64 at once, draining a server of a six-server development cluster
with empty partitions took 0.46 s (measured, real processes).

The minimum was later lowered to one copy, for both directions together. A server has one rate limit, so two
large copies each ran at 67 MB/s, against a target of 100, and the pair took as long as in sequence. In sequence
the measured copy runs at 134 MB/s (simulated, small `partition-copy`), and the first partition is safe in half the time.

## An urgent repair adds a target

Replacing an absent target would discard a replica that usually returns within seconds and catches up from the
log. The repair adds a fourth target instead, and whichever is not needed is trimmed later.

## Planning off the event loop

A plan takes 6 to 260 ms. It runs as a job on a shared, copy-on-write state, and its moves carry epochs. The
event loop pays for one copy of the state when a command arrives during a job; the longest turn at 16,384
partitions was 2.6 and 4.9 ms in two runs, with p99 under 0.31 ms.

## 1.19 on real processes, 1.08 in the simulator

`outages.py steady` found the busiest server at 1.19 times the bound in its worst sample, against a target of 1.15. The simulator
counts requests at the clients over a long window. The benchmark takes the worst of 120 one-second rates that the servers report.
Printing every sample with the sum of all rates, which should equal the offered rate, showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| A rate was divided by the run clock, which stops while the server is starved | On oversubscribed cores, 50,000 offered ops/s were reported as 54,900 on average (measured). A primary frozen for 60 ms of every 80 reported 1,109 for 406 (simulated) | The monotonic clock |
| A rate was truncated, so an interval of 1,005 ms lost a read and a write per partition | In quiet seconds the sum was 47,200 (measured). We first looked for a command that is not counted | Rounding |
| The planner accepted 1.07 x 1.04 = 1.113 | The worst of 110 one-second samples is 0.026 above the sustained ratio (measured), which left 0.01 for estimation error | 1.04 x 1.03 = 1.071 |

| Limit and trigger (model cluster, 12 to 300 servers) | Worst busiest server | Swaps in 45 cases | Copies |
|---|---|---|---|
| 1.07, 1.04 | 1.11 | 1,934 | 0 |
| 1.04, 1.03 | 1.08 | 2,448 | 0 |
| 1.03, 1.03 | 1.08 | 2,493 | 0 |

Afterwards, at 100,000 ops/s on 13 cores with the data in memory, the busiest server was at 1.049 over 110 s and at 1.075 in the
worst second, with no move (measured, one run). The three changes were not measured separately on real processes. On cores with
a load average of 50 to 100, single samples still exceed 2: a server that works off a backlog does serve that many requests.

## Balance and planning time

From the planner's model cluster, in which moves finish at once. All use 2,048 partitions.

    cargo test --release -p rushkv-placement --test planner -- --include-ignored --nocapture

| Case | Result |
|---|---|
| 30 servers join 300 together | 540 copies; replica and primary counts within 1 |
| The same, one server at a time | 570 copies |
| Every primary on its partition's lowest store, 6 to 300 servers | Swaps only; counts within 1 |
| Zipf load with exponents 0.2 to 0.99, 6 to 300 servers | Busiest server under 1.09 times the lower bound; no copy |
| One of three zones lost | No copy |
| Partitions shared by any two of 300 servers | At most 3 |

Time for one plan, measured once on a shared AMD EPYC machine with a load average of 55:

| Case | 300 servers | 1,000 servers, 16,384 partitions |
|---|---|---|
| Settled | 6 ms | 14 ms |
| Skewed load | 54 ms | 164 ms |
| 10% of the servers lost | 16 ms | 144 ms |
| 10% more servers | 50 ms | 264 ms |

## Smoothing and pacing at c38a4ce

The manager keeps the input constant under steady load: a partition's rate is the mean of 12
one-second samples, frozen until a moving average differs from it by more than 2√rate + 3% + 2. A slow drift
within that range is not seen.

The planner receives new rates only when nine tenths of the load have been steady for 6 s, or else once a minute, so
a burst causes no swap. Samples are ignored while a twelfth of the servers are saturated, for up to 45 s.

A server starts one swap per 4 ms, and one paced copy per 40 ms, for every 640 replicas.

## A group with an absent store

60 machines that stall made 3,631 role swaps in 12 minutes of faults (measured). While a store was away, the count pass spread its primaries along paths, and undid that on its return. A group with such a store now tolerates
a larger difference. In the planner's test, 20 brief absences of stores with 7 primaries took 226 swaps before, and 140 after. Suspending the balancer in such a group was rejected, because a limit or a
stability period can last for minutes.

## The rules at a79fa6c6

| Priority | Pass | Acts when |
|---|---|---|
| 1 | Urgent repair | Fewer than two targets work. It adds one outside all budgets, on a draining server if no other works |
| 1 | Repair, drain | A target is lost, replaced, removed, draining or cut off from its primary. Partitions with the fewest members go first |
| 2 | Spread | Two replicas share a `--host` or `--zone`. Zones are not spread onto a server with 1.5 times the mean replica count |
| 2 | Space | The replicas of a server exceed 80% of what its disk can hold, or that disk is full |
| 3 | Primaries | A server exceeds the load limit by 3%, or two differ by two primaries. It swaps roles |
| 4 | Groups | A replica is outside its partition's group. Each group holds partitions in proportion to its size |
| 4 | Replicas | Two servers of a group differ by two replicas |
| 4 | Hot partition, bytes | Nothing else is pending, and no swap relieves a server, or one exceeds the mean size by 20% and 1 GiB |

A server receives a replica only if it then stays within 70% of its disk. Without such a server, a repair or a drain uses any that the replica fits on,
and an urgent repair even a full one.

Load is requests per second on primaries, and is ignored while every server is below 1,000. The limit is about 1.04 times the larger of the mean and the hottest partition.

Each move lowers one cost and raises none of higher priority, so the moves end. Rates are smoothed, and adopted after 6 s of steady load or once a minute,
so bursts and slow drifts cause no move. The journal has the measured balance and planning times.

| Bound | Value |
|---|---|
| Paced copies of one server | 1, or up to 64 that total 512 MiB |
| Swaps in progress | 32, and 8 toward one server |
| Moves in one plan, and so in `admin balance plan` | 2,048 |
| Mass failure: a zone is absent, or 3 servers and 15% of all | Only urgent repairs, and those of removed or replaced servers, run. The replacement timeout restarts afterwards |
