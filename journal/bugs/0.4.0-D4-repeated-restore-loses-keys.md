# An interrupted, repeated or concurrent restore exits 0 without most keys

- **Found by** a tester (a model). A repetition without `--time` restored the first run's deletions, and left 12% of the keys. One after a restore to another
  time skipped emptied partitions. Two concurrent restores doubled a list. Pruning deleted the objects of a running one.
- **Cause:** each process resolved the end of the archive anew, and the progress key was the only shared state.
- **Fix:** before its first change, a restore claims its slots under a lease, pins the archive, stores the last version of each partition, and cancels the progress
  of other restores in those slots. See [restore-runs.md](../restore-runs.md).
- **Tests:** `interrupted_restore_keeps_its_end_and_excludes_other_restores`, `resumption_ignores_what_was_archived_after_the_first_run`,
  `pin_suspends_the_pruning_until_it_is_deleted_or_expires`.
- **Cost:** a repetition waits up to 15 s. A restore fails if it cannot renew its lease for 12 s. One into its source without `--time` waits an interval at its start.
  An abandoned one suspends the pruning for 7 days.

## What a second tester (a model) found in that fix

| How it showed | Cause | Fix |
|---|---|---|
| After the manual's "delete the record", a repetition without `--time` lacked 3,457 of 4,000 keys | The record was the only evidence of the interruption | The pin names its target, and one without a record refuses such a restore. The manual now says to pass another `--time` |
| A restore without `--time` directly after a finished one lacked 725 keys | Only a first run without a time waited for the archive, and it ignored its timeout | The later run waits, and refuses at the timeout |
| A repetition at a promoted standby lacked 999 keys | The progress key had been copied, and a completed partition had not | Progress names the target's id and the sum of its recovery epochs |
| A run that two `--partitions` runs had completed kept its record and its pin | Only one run with all its slots deleted it | Each run subtracts its slots |
| One damaged page refused a restore that an earlier snapshot could do | No second plan followed the check | The same end is planned from the earlier snapshots |

- **Tests:** `progress_and_pin_of_an_interrupted_restore_apply_only_to_its_target`, `restores_of_partitions_complete_an_interrupted_restore_and_precede_one_without_a_time`,
  `damaged_snapshot_is_replaced_by_an_earlier_one_whose_log_has_the_same_end`. No test has a forced recovery between two runs.
- **Cost:** a restore into its source needs `--time` if the archive is behind or is a copy. A preview reads its objects twice.
- **Open:** servers of 0.4.0 ignore pins, so beside them the command refuses a time that leaves the retention within an hour. A longer restore can still fail (`test_known_issue_previous_release_ignores_the_pin_of_a_restore`). The tool could raise the
  retention itself, but a killed one would leave it raised. `admin status` does not report a pin.
