# A standby's archive overstates its end, and a seeding changes its past

- **Found by** a tester (a model). A restore from a standby's archive lacked an acknowledged write. After `attach --replace`, one to a time before the failure had later values.
- **Causes:** progress was dated by the standby's own clock. The deletion and the pages of a seeding had the time of the last earlier write.
- **Fix:** the agent's periodic `ReadStatus` carries the end of the source's log and its time, and an inactive partition dates its progress only by that. A seeding has the time of its start, and
  is an exclusion. A restore stops at the first write after its time, because the writes of the catch-up have earlier times again.
- **Rejected:** dating by the last copied write, with which one idle partition would end the archive of the whole cluster. Rewriting the record of idle partitions, which costs
  2,048 entries and objects per interval.
- **Test:** `feed_and_archive_of_a_standby_have_each_write_of_a_copied_batch`. It used to wait for a standby's archive to advance without an agent, which was this bug.
- **Cost:** with an agent of 0.4.0, the archive of an idle partition of a standby does not advance.

## The exclusion of a seeding lasted until its upload

- **Found by** a second tester (a model). With the store down during a seeding, a time 5 s after its end was refused.
- **Cause:** the exclusion ended at the time of the upload, because the entries of a seeding have no usable time.
- **Fix:** the primary of a standby samples its commit version with its clock. The exclusion ends at the sample of the entry that completes the copy.
- **Test:** `version_keeps_the_time_of_its_commit_until_its_upload`.
- **Remains:** the samples are in memory, so after a failover during the outage the exclusion lasts until the promotion.
- The same tester judged two tests weaker than necessary. The standby test now allows one gap, whose end must not move, and so does `recovery_audit.py` from before its first switchover.
