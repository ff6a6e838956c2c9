# Two backups that reach only the managers remove the working primary

- **Found by** a tester (a model), in 6 of 6 runs on five real servers. No write succeeded until the links returned. 5d6e683 does the same.
- **Cause, from reading:** a backup's failover proposal omits the former primary even if the proposer does not reach the other backup. The two then alternate as the primary.
- **Open.** No fix was tried, for lack of time. The tester suggests keeping the former primary as a backup unless another full backup has recently answered.
- **Test:** `known_issue_backups_that_reach_only_the_managers_remove_the_working_primary`.
