# Two backups that reach only the managers remove the working primary

- **Found by** a tester (a model), in 6 of 6 runs on five real servers. No write succeeded until the links returned. 5d6e683 does the same.
- **Cause:** a backup's failover proposal omitted the former primary even if the proposer reached no server. The two backups then alternated as the primary.
- **Fix:** no server removes a silent member without evidence that one of its own links works.
  - A backup probes another member or target once its primary is late. If no other server has answered one timeout after the primary became unreachable, its proposal
    keeps all members. After a recent failover of its own it proposes nothing, and probes random servers until one answers.
  - A new primary removes no silent member before some follower has acknowledged it. The former primary was otherwise evicted 2 ms after the failover, because the timeout of
    the other backup had not started.
- **Cost:** a backup that reaches no server takes over one timeout later. After recent failovers of its own it waits until it reaches one, for at most 24 s; it could commit nothing
  meanwhile. A late primary causes one more probe per backup server and 25 ms, unless other traffic is the evidence.
- **Failed attempts:** keeping all members without the other rules let the working server and a cut-off backup alternate too fast for an admission.
  Forbidding every failover without a working link left a dead primary in the map if the last member was alone, and `admin recover` then offered nothing.
- **Test:** `backups_that_reach_only_the_managers_do_not_remove_the_working_primary`.
- **Review** (by a model): the test is stricter than the expected failure that it replaces, and fails without the fix. The wait of 24 s ends as soon as any server answers. On real servers,
  the last running member, after 14 s of alternating failovers, served within 0.2 s of the return of a second server (3 of 3 runs).
