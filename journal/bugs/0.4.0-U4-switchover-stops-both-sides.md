# A switchover to a full standby stops both sides

- **Found by** a tester (a model). `switch` sealed all partitions, and the standby refused the last batch. A stranded or slow standby had the same effect.
- **Cause:** nothing checked the disk before the seal, and only a promotion undid a seal.
- **Fix:** the status reports a full disk, and `switch` refuses before its first change. Any agent cancels a seal if the copy is stranded, has a full disk or is not drained within 5 s. It first raises
  the copy's generation by two, which needs no space and excludes `Drained`, and then activates the sealed side in that generation. Two, because the seal has referred clients to the next one.
- **Rejected:** accepting the last batch on a full disk. It would activate a side that refuses writes.
- **Tests:** `switchover_to_a_full_disk_is_refused_before_the_seal`, `switchover_that_cannot_end_is_cancelled`, the planted bug `seal_is_undone_without_the_consent_of_the_standby`.
- **Cost:** a standby that needs over 5 s for the last writes makes the partition pause and try again. One that does not answer still needs `promote` on the sealed side.
