# An archive restored times at which its cluster lacked the other side's writes

- **Found by** a tester (a model). After `attach --replace` of a stranded standby, its archive listed the whole outage as restorable, and a restore gave 200 of 200 keys a stale value. After a failback, the former cluster's archive did the same for the time in which the other one had served.
- **Cause:** only the seeding was excluded. The flush and the marks after it extended the chain over the earlier period, which nothing had copied.
- **Fix:** each change of the control record that gives up copying stores that period (`ControlHistory::uncopied_period`), and `upload_log` turns it into an exclusion. It starts at the last copied time, or at the other side's promotion.
- **A second tester** (a model) broke the first version three times. It took the generation of the promoted side for the time of its promotion, which a repeated `promote` moves. A sealed side began to follow with the current time instead of
  that of the switchover. Both now use the time of the activation. And it kept the last copied time of an idle partition in memory, so a new primary excluded everything since the last write. The upload now takes that time from the progress marks.
- **Cost:** a promotion or a new attachment reads the progress objects once per partition. Release 0.4.0 ignores the new exclusion.
- **Tests:** `archive_restores_no_time_at_which_it_lacks_the_writes_of_the_other_side`, `former_side_of_an_interrupted_switchover_follows_from_the_time_of_the_activation`.
