# A backup at a standby waited 60 s, and often reported only `MOVED`

- **Found by** a model tester, in 5 of 9 backups after a switchover.
- **Cause:** it repeated the referral like any `TRYAGAIN`, and printed the last error.
- **Fix:** a referral fails it at once, like a restore.
- **Test:** `feed_and_archive_of_a_standby_have_each_write_of_a_copied_batch`.
- **Cost:** a backup also fails during a switchover that is then cancelled.
