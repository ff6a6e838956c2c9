# A clone of the disks takes over the archive (partly fixed)

- **Found by** a tester (a model). A restore to the time of a recovery drill exited 0 with the clone's values.
- **Cause:** the clone has the same ids, and starts a later generation. A restore took the last one that covered its time.
- **Fix:** it takes the first. If another generation covers that time too, it rebuilds both up to their common version, and refuses a difference unless `--history` selects one. A primary
  that finds foreign objects at the end of its chain reports a gap.
- **Rejected:** refusing every overlap. A deposed primary leaves a harmless one.
- **Test:** `time_that_two_generations_cover_has_the_first_and_an_overlap`.
- **Remains:** a clone can continue the generation of a partition that has been idle since the copy. Its writes are then restored for the times until the original's next check.
