# A promotion ignores a former cluster that it can reach

- **Found by** a tester (a model). Without a running `replicate`, the former cluster served stale reads and acknowledged writes 15 s after `standby promote`.
- **Cause:** the command called no server of the other side, so that it could not wait for one.
- **Fix:** after the promotion, it runs `Goal::Supersede`, which is the step that `replicate` takes for a conflicting pair. It uses `--address`, or else the addresses in the promoted records. The step needs
  a record that names the promoted cluster and has a lower generation, so a cluster that has taken those addresses is not changed.
- **Rejected:** stopping the former side first, which would lose fewer writes. The usual promotion, after the loss of a region, would wait for a timeout.
- **Tests:** `promotion_stops_a_former_side_that_answers`, `supersession_stops_only_an_outranked_side`.
- **Cost:** the command ends about 5 s later if the former side does not answer. A promotion of the real standby is no drill: it stops the active side.
- **Open:** a former cluster behind a [complete cut](../isolated-former-cluster.md).
