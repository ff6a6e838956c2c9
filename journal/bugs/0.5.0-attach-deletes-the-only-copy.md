# `attach --replace` deleted the only copy after the active side had lost all members

- **Found by** a tester (a model). `standby status` advised `attach`, that advised `--replace`, and the standby lost 200 of 200 keys.
- **Cause:** the guard asked the active side whether its log had diverged. Without its control record, or with a copy that was already stranded, nobody asked.
- **Fix:** `may_have_lost_writes` also compares the recovery epochs, and notices a lost record. The refusal precedes the advice of `--replace`, and the status names `promote`.
- **Test:** `copy_needs_a_confirmation_after_any_forced_recovery_of_its_source`.

## From a cluster that was created anew

- **Found by** a model tester. With the managers lost too, the new cluster has another id, and `attach --replace` deleted 100 of 100 keys.
- **Cause:** the guard examined only a copy whose record names the active side.
- **Fix:** any complete copy of another cluster needs `--accept-data-loss`.
- **Test:** `copy_of_another_cluster_needs_a_confirmation`.

## After `promote --discard-seeding`

- **Found by** a model tester. `standby lost` exited 0 with 20 of 120 keys, and `attach --replace` deleted the others.
- **Cause:** a promotion without a position was taken for that of a sealed or superseded side, which has the writes before the former side's activation.
- **Fix:** `has_empty_successor` tells them apart by the history of the record. `lost` then prints all retained writes and fails, and the replacement needs `--accept-data-loss`.
- **Test:** `former_side_has_the_only_copy_after_the_promotion_of_an_incomplete_one`.
- **Cost:** the same happens after a superseded side was promoted twice in a row, because its history then looks alike.
