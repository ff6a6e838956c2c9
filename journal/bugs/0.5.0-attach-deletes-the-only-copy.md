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
