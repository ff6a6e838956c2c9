# Two backups that reach only the managers remove the working primary

- **Found by** a tester (a model), in 6 of 6 runs on five real servers. No write succeeded until the links returned. 5d6e683 does the same.
- **Cause, from reading:** a backup's failover proposal omits the former primary even if the proposer does not reach the other backup. The two then alternate as the primary.
- **Open.** The tester suggests keeping the former primary as a backup unless another full backup has recently answered.
- **Failed attempt:** `review_primary` also kept all members if every linked peer was `Unreachable`, and the primary was current and its connection not reset
  (`is_alone || (!has_working_link && peer.is_current && !peer.monitor.is_reset)`). All other simulator scripts passed, but the partition was still down after 10 s. No swarm run was completed.
  The working server did remain a member, but it and one cut-off backup then alternated as the primary, for 0.04 to 1.5 s each. With seed 1 it admitted a spare server
  after about 4 s and served. With seed 2 it admitted none in 10 s and 24 epochs, although it twice had the role and a fourth target for over 0.8 s.
- **Next steps, untried:** keep that condition, and find out why those terms admit no learner (`await_fences` in `review_membership` is a candidate). Then let a proposer
  without a working link back off longer than one that has recently heard from a learner.
- **Test:** `known_issue_backups_that_reach_only_the_managers_remove_the_working_primary`.
