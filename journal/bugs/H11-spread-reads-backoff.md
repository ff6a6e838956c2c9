# Spread reads returned to a backup that declined them

- **Found by** the run on 300 servers, and reproduced by a tester (a model).
- **Cause:** declines empty a backup's backlog, so after a fixed backoff of 4 ms it again had the fewest calls, and held the next reads for 250 ms.
- **Fix:** the backoff is 16 times the wait of the declined read, between 4 ms and 4 s. If a hedge has already answered that read, the backup's silence counts as the wait. The first attempt ignored those declines, and left 2,719 of 8,500.
- **Tests:** `backup_that_declines_late_is_avoided_for_longer`, `backup_that_declines_after_a_silence_is_avoided_although_a_hedge_has_won`.
- **Cost:** a backup that has recovered stays unused for up to 4 s.
