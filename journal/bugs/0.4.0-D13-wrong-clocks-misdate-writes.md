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


## The first fix excluded the wrong periods

- **Found by** a second tester (a model). All clocks were a day ahead for 5 s, and the next 24 hours were not restorable, although their writes had correct times. After a step back by 20 s,
  a restore to 4 s *before* the step had the deletions of the step, and exited 0.
- **Cause:** the primary took its own, stepped clock for the true time. A write to an idle partition has exactly that time, so nothing was excluded.
- **Fix:** the true time is the one on which the clocks last agreed, and a write excludes the period between that and its own. Only when the cluster accepts the step does the period grow by
  its size, and that is stored before the next progress mark. A write whose time precedes a mark of its primary excludes the period between them.
- **Tests:** `step_of_all_clocks_that_is_undone_excludes_only_the_times_around_its_writes`. The earlier test required that the *reading* of a clock whose forward step is undone be refused,
  which is the first symptom. It now requires that for steps that stay and for a backward one, and for the whole period between both readings.
- **Cost:** during a backward step, a write has the time of its predecessor, so the time since that is not restorable. Rewriting the times in the upload would avoid it, but not across a failover.
- **A wrong turn:** at first nothing covered a forward step until its acceptance, so a restart during the doubt made its times restorable. The primary now stores a *tentative* exclusion of
  the whole step, and deletes it when the doubt ends. Test: `restart_during_a_step_of_all_clocks_keeps_its_exclusion`.
- **Remains:** if the primary changes during a forward step that is then undone, its tentative exclusion stays. Two `known_issue_*` scripts of the simulator show this and the cost.
