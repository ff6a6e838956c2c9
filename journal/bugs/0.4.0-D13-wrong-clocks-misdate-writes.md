# A restore has the wrong writes after a fault of all clocks

- **Found by** a tester (a model). After a boot two hours ahead, a restore to the present lacked all 200 keys. After a step of 20 s, one to 5 s before a `DEL` included it.
- **Cause:** a write has its partition's time, which is a lower bound for expiry. It lags during a doubt, and stands still after a correction.
- **Fix:** at each tick, a primary compares that time with its clock. If they differ by more than 1 s and the partition has logged something, it stores an *exclusion* before the next log
  object, and reports a gap. A restore refuses an excluded time. One without `--time` still works.
- **Rejected:** a second time in each payload, which would keep those periods restorable, but changes the format and the hot path. Excluding the doubts of a whole server, which
  would let an isolated one with a wrong clock exclude the writes of others after its promotion.
- **Test:** `writes_that_a_step_of_all_clocks_misdates_are_not_restorable`.
- **Cost:** after a boot that was two hours ahead, the next two hours are not restorable by time.
- **Remains:** a primary that fails before its next upload loses what it has noticed about a doubt. The tools of 0.4.0 ignore exclusions.
