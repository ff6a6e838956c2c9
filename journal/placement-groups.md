# Placement groups

**Problem.** With 2,048 partitions on 300 servers, the planner spread each server's 20 replicas over 40 peers. Its 2,833 ops/s shared almost no frames, and it watched 40 links.

## Options

| Option | Result |
|---|---|
| Overlapping copysets: each server in three triples | Rejected by reasoning. It has the fewest triples (300), and swaps could still cross the cluster. But even replica counts are a linear system with as many unknowns as equations, so one added server would move partitions far away |
| A ring per zone, each partition on neighbours | Rejected by reasoning: an even ring shifts a share of all partitions for each new server |
| Groups derived from the map's connected components | Rejected: one repair across groups joins two components |
| **Stored groups, and homes that the planner derives** | Built |

## Sizes

From the planner's model cluster: 300 servers, three zones, 2,048 partitions, seed 1. A round takes as long as one copy.

    cargo test --release -p rushkv-placement --test planner -- measure_group --include-ignored --nocapture

| | No groups | 12 | **9** | 6 (first variant) |
|---|---|---|---|---|
| Peers, median | 40 | 8 | 6 | 4 |
| Triples whose failure loses a partition | 2,048 | 1,311 | 895 | 400 |
| Chance that three random failures lose one | 0.046% | 0.029% | 0.020% | 0.009% |
| Partitions that they then lose, mean | 1 | 1.6 | 2.3 | 5.1 |
| Servers that can inherit the 7 primaries of a failed one | 14 | 8 | 6 | 4 |
| Repair of one server: copies, rounds | 21, 1 | 21, 3 | 20, 6 | 21, 6 |
| The same, and a later replacement | 41, 21 | 41, 23 | 40, 26 | 41, 26 |
| Removal without a replacement | 21, 1 | 65, 11 | 68, 18 | 61, 17 |
| 30 servers join together | 540, 22 | 552, 36 | 549, 37 | 555, 36 |
| They join one at a time: copies | 567 | 1,055 | 1,066 | 1,037 |
| Zipf load 0.3: busiest server over the bound, copies | 106%, 0 | 106%, 28 | 119%, 70 | 111%, 54 |
| Zipf load 0.6 | 103%, 0 | 103%, 0 | 103%, 0 | 103%, 0 |
| Conversion of a cluster without groups | | 3,432, 32 | 3,543, 35 | 3,671, 33 |

The 119% is the worst of 45 load shifts; the other 44 end at 108% or less. Groups cost copies where swaps used to suffice, but only if no partition is much hotter than a mean server.
Under `peak.json` the hottest partition sets the bound, and nothing moves.

Simulated `fleet --hardware small-machines --servers-per-host 1 --duration 3` at 24c68e94, seed 1, with only the group size changed. The read path was still saturated:

| | No groups | 12 | 9 | 6 |
|---|---|---|---|---|
| Read p50 / p99, ms | 47 / 523 | 35 / 382 | 37 / 357 | 32 / 304 |
| Write p50 / p99, ms | 65 / 794 | 50 / 527 | 53 / 479 | 46 / 409 |
| False failovers | 33 | 16 | 9 | 41 |
| Simulator events, millions | 17.2 | 14.8 | 14.3 | 14.0 |

Nine is the smallest size at which a failed server's primaries go to nearly one server each. With six, a removal leaves one server to hold a whole zone's share of its group.

## What failed

- **A hot partition that had left its group returned, and left again.** The first rule let it leave only while its whole group was overloaded (9445ad60). The second lets a primary
  return only if its successor stays within the load limit, which needs no second threshold. We expected that to cure the 119%, and it did not: there, two hot partitions
  share a primary, and no server has room for either.
- **A further copy inside the group, to provide such a successor,** never settled in the random event sequences. Without it, a few primaries stay outside their groups when those are full.
  After one group had dissolved, one server had 19 peers.
- **Repairs inside the group** (reasoned only) would raise the two other servers of that zone by half, and take ten copies in sequence. Repairs therefore use any server, and a replacement collects them again.

14,000 random sequences of 12 events settle, with sizes from 3 to 9; the tests run 1,200. A plan for 3,000 servers takes 12 ms when settled, and 271 ms after the loss of a tenth (measured once, busy machine).
