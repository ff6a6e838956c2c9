# Two failures of fresh swarm seeds

A model read both runs.

## N4-sim-repl-1: a TTL ended late after a freeze (seed 970006120)

A server was frozen for 2.7 s inside a turn, and its wall clock stepped ahead by 200 ms meanwhile. A key that was set with `PX 522` just afterwards later showed a `PTTL` of 1,340.
The shrunk plan failed 1 of 60 latency seeds. It passes 500 since the clock fixes up to 0b8e0be. They did not remove its cause, which is [N4-sim-1](N4-sim-1-delayed-report-extends-a-ttl.md).

**Test:** the plan `ttl_ends_late_after_a_freeze_with_a_clock_step`.

## N4-sim-repl-2: a lossy primary with one backup keeps its role (seed 970067370)

The primary of a partition with two members loses 86% of its frames, while two managers are frozen. It admits no learner and is not replaced, and no write and read complete within 10 s.
The plan, which is not shrunk, fails 3 of 60 latency seeds, and 2 of 60 on 0822573. **Open:** the cause is only partly known, and no fix was tried.

In latency seed 970067380, the backup proposes its failover while the managers elect a leader, and drops it 9 ms later, when the primary answers once.
It then classifies the primary as slow or flapping, and never again as unreachable. For an only backup, `choose_failover_delay` accepts neither as a reason.
The primary's learners alternate between flapping and unreachable, and none is admitted. Why the backup's timeout does not expire again is not known.

**Test:** the plan `lossy_primary_with_one_backup`. It was [fixed](../failure-detection.md) later.
