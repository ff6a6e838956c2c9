# `attach --replace` deleted the only copy after the active side had lost all members

- **Found by** a tester (a model). `standby status` advised `attach`, that advised `--replace`, and the standby lost 200 of 200 keys.
- **Cause:** the guard asked the active side whether its log had diverged. Without its control record, or with a copy that was already stranded, nobody asked.
- **Fix:** `may_have_lost_writes` also compares the recovery epochs, and notices a lost record. The refusal precedes the advice of `--replace`, and the status names `promote`.
- **Test:** `copy_needs_a_confirmation_after_any_forced_recovery_of_its_source`.
