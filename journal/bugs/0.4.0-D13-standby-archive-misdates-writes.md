# A standby's archive overstates its end, and a seeding changes its past

- **Found by** a tester (a model). A restore from a standby's archive lacked an acknowledged write. After `attach --replace`, one to a time before the failure had later values.
- **Causes:** progress was dated by the standby's own clock. The deletion and the pages of a seeding had the time of the last earlier write.
- **Fix:** the agent's periodic `ReadStatus` carries the end of the source's log and its time, and an inactive partition dates its progress only by that. A seeding has the time of its start, and
  is an exclusion. A restore stops at the first write after its time, because the writes of the catch-up have earlier times again.
- **Rejected:** dating by the last copied write, with which one idle partition would end the archive of the whole cluster. Rewriting the record of idle partitions, which costs
  2,048 entries and objects per interval.
- **Test:** `feed_and_archive_of_a_standby_have_each_write_of_a_copied_batch`. It used to wait for a standby's archive to advance without an agent, which was this bug.
- **Cost:** with an agent of 0.4.0, the archive of an idle partition of a standby does not advance.
