# A forced recovery, a salvage or a restore forgets a partition's state

- **Found by** testers (models). Versions went back or repeated, so a stale `RKV.IFVERSION` succeeded. A salvaged standby served clients. `RKV.ONCE` executed twice. A time from wrong clocks
  survived a new seeding, and expired every key with a TTL.
- **Cause:** a forced recovery continued the old log's versions. A salvage kept only the time of the state, and deleted hidden keys silently. Restores and promotions trusted the wall clock.
- **Fix:** [one rule](../incomplete-histories.md) for the versions, and one for lost records. A salvage keeps the mode and the offset, takes either from the control record or the keys if the state
  is lost, and strands a copy. The entry that empties a standby resets its time.
- **Tests:** `rushkv-store/src/tests/recoveries.rs`, `forced_recovery_reuses_no_version_and_a_later_failover_raises_none`.
- **Cost:** `RKV.ONCE` reads one more cached key, and is refused for up to 10 minutes after a restore of a recent time into another cluster. A partition that has ever been recovered reads three hidden keys
  after each failover, and its versions need 8 bytes.

A reviewing tester (a model) then found five more cases.

| Symptom | Cause | Result |
|---|---|---|
| Regression: versions went back after a restore, a promotion and the restore of an archive | The archive's time stood for its highest version, but each raise adds 19 hours | The check of the objects finds the highest version of a key, for which it now decompresses them. `restore_exceeds_archived_versions_that_are_ahead_of_the_clock` |
| The promotion of a side that was still active raised no version | Only a change of the mode did | A higher generation does too. `promotion_of_an_active_side_exceeds_the_versions_of_an_earlier_promotion` |
| `RKV.ONCE` executed twice if it had run during a long backup | The refusal counted from the backup's start | The manifest records the end. It has no test, because the case takes 10 minutes. Backups of 0.4.0 keep the fault |
| `RKV.ONCE` executes twice after a forced recovery and a restore in place | Only a whole restore into another cluster declares lost records | [Fixed](0.4.0-A4-once-repeats-after-a-restore.md) |
| A forced recovery from a replica that predates a switchover makes a standby serve clients | Only the partition's data has the mode | [Fixed](0.4.0-A4-recovered-standby-serves-clients.md) |

The tester suggested reading the offset from the archive, but it has only user keys. So a version that is ahead of the clock is still missed if its key, and every key that was written later,
was deleted before the snapshot.
