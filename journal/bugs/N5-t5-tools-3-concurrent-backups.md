# Concurrent backups wrote the same files

- **Found by** a tester (a model), on real processes.
- **Symptom:** `admin backup` exited 0 with a damaged backup, if the command was started again while the first one waited for a partition.
- **Cause:** both found the directory empty, and neither claimed it.
- **Fix:** before its first write, a backup creates the file of partition 0 exclusively, so all but one fail. A marker file at the start would have prevented the retry of a backup that was interrupted while it waited.
- **Test:** `refuses_a_directory_that_another_backup_has_claimed_during_an_outage`.
- **Cost:** none. Either backup may be the one that fails.
- **Review** (by a model): no existing test was changed. The new test fails without the fix, and passed 24 of 24 runs on a loaded machine.
