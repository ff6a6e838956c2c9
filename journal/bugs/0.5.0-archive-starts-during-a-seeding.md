# A restore treated the unseeded partitions of a standby as empty

- **Found by** a tester (a model). With `archive enable` after `standby attach`, a restore without `--time` exited 0, and deleted 102 of the target's 200 keys.
- **Cause:** only the upload of a seeding's log entries wrote its exclusion. A generation that started later had a snapshot of the incomplete copy, and no such entry.
- **Fix:** a snapshot reads its control record, and writes the exclusion before its first page.
- **Test:** `archive_that_starts_during_a_seeding_refuses_the_restore_of_its_end`.
