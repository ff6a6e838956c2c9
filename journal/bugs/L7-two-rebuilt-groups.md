# L7: one rebuild created two manager groups

**Found by** a tester (a model), on real processes.

**Symptom.** With the links between two sets of managers down, `admin recover --managers` left two leaders of one generation. A later
split lost acknowledged writes.

**Cause.** Each set chose its own surveyor, both used the request id as the survey id, and a server's promise was bound to that id alone.

**Fix.** The promise is bound to the id and the manager's address, and a server promises no second manager under one id, not even a higher
revision. Every server must promise, so at most one surveyor completes. If the servers split between two, both fail, and the error now
names the links between the managers; it used to advise `--gone`.

**Test.** `managers_that_do_not_reach_each_other_rebuild_at_most_one_group`.

**Cost.** If the surveyor dies in the second round, the command must be repeated.
