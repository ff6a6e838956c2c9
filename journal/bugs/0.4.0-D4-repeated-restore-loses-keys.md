# An interrupted, repeated or concurrent restore exits 0 without most keys

- **Found by** a tester (a model). A repetition without `--time` restored the first run's deletions, and left 12% of the keys. One after a restore to another
  time skipped emptied partitions. Two concurrent restores doubled a list. Pruning deleted the objects of a running one.
- **Cause:** each process resolved the end of the archive anew, and the progress key was the only shared state.
- **Fix:** before its first change, a restore claims its slots under a lease, pins the archive, stores the last version of each partition, and cancels the progress
  of other restores in those slots. See [restore-runs.md](../restore-runs.md).
- **Tests:** `interrupted_restore_keeps_its_end_and_excludes_other_restores`, `resumption_ignores_what_was_archived_after_the_first_run`,
  `pin_suspends_the_pruning_until_it_is_deleted_or_expires`.
- **Cost:** a repetition waits up to 15 s. A restore fails if it cannot renew its lease for 12 s. One into its source without `--time` waits an interval at its end.
  An abandoned one suspends the pruning for 7 days.
