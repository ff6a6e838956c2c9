# A promotion cannot stop an isolated cluster

**Claim.** No protocol gives all three: (1) an absent standby delays no request of the active side; (2) `promote` succeeds while the active side is unreachable; (3) after it, the former side
acknowledges no write and answers no read.

**Argument.** Cut all links between the regions at time T. In run A, the standby's region is destroyed. In run B, it is intact, and is promoted. The active side receives the same messages in both
runs. By (1), it serves its clients in A without end, so it does in B. By (2), the promotion in B ends. That contradicts (3). The same runs show that an acknowledged write can be lost: by (1), it is
acknowledged after T, and it never reaches the standby.

| Option | What it gives up |
|---|---|
| A lease from the standby or from `replicate` | (1): an outage of the standby, the link or the agent stops the service |
| A witness in a third region | Nothing of the three, but it is a third site that the deployment lacks. Without it, the runs above remain |
| `promote` calls the former side | It helps only if that is reachable. We first rejected it, because `replicate` does the same, and because it can stop a cluster that the command does not name |

The order of two promotions has the same limit. If no message has passed between them, only the wall clocks can order them. A difference of the clocks that exceeds the time between the promotions
keeps the earlier one active. `standby lost` then prints the writes of the other.

**Objections of a reviewing tester (a model), both accepted.**

- The argument needs a complete cut, and the reported bug had none. `standby promote --address FORMER --standby NEW` ignored `--address`, so without `replicate` a reachable former cluster kept serving.
  That is [fixed](bugs/0.4.0-D10-promotion-ignores-a-reachable-cluster.md).
- Only the clocks can order two promotions, but nothing forces an automatic choice. Close generations could stay `conflicting` for the operator. This is open.

The test `known_issue_isolated_former_side_stops_after_a_promotion` shows the complete cut.
