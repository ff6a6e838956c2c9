# A step of the wall clock cancelled a suspension

- **Found by** a model's plan that added clock faults to seed 7700065: `DualPrimary` with a lease of 400 ms.
- **Cause:** the plan, not the product or the oracle. The primary was suspended for 2,000 ms, and its wall clock was set back by 2,000 ms meanwhile.
  Neither clock had advanced when it resumed, which [leases exclude](../../docs/design/replication.md#stopped-clocks). The swarm can draw the same pair of faults.
- **Controls**, of 40 runs each: 36 failed with a step within 1 ms of the suspension, 13 at a distance of 5 ms, and none at 20, 50 or 100 ms. None failed without leases, the default.
- **Fix:** with leases, the fault policy extends such a suspension by at most 141 ms, so that the wall clock advances by over 70 ms. No oracle has changed, and no plan without leases.
- **Test:** the plan `wall_clock_step_equals_a_suspension`, which failed without the fix.
- **Cost:** plans with leases no longer have a step back that is within 70 ms of the length of its suspension.
- **Review** by another model: accepted, because the assumptions of leases already excluded this fault. The plan failed 12 of 12 runs before the change, and none of 20 after it.
  The margin of 70 ms is wider than the failures require, so no plan covers the detection of a smaller difference.
