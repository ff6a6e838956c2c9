# An archive's restore reuses a version whose key was deleted before the snapshot

- **Found by** a model tester, in the code.
- **Cause:** the archive showed a raised version offset only through the keys that had it.
- **Fix:** the object of a snapshot ends with its highest possible key version. Release 0.4.0 ignores trailing bytes.
- **Test:** `restore_exceeds_the_versions_of_keys_that_were_deleted_before_the_snapshot`.
- **Cost:** up to 9 bytes per snapshot. For a snapshot of 0.4.0, the time still stands for it: that release raised the offset only to the clock.
