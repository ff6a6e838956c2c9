# An archive restored times at which its cluster lacked the other side's writes

- **Found by** a tester (a model). After `attach --replace` of a stranded standby, its archive listed the whole outage as restorable, and a restore gave 200 of 200 keys a stale value. After a failback, the former cluster's archive did the same for the time in which the other one had served.
- **Cause:** only the seeding was excluded. The flush and the marks after it extended the chain over the earlier period, which nothing had copied.
- **Fix:** each change of the control record that gives up copying stores that period (`ControlHistory::uncopied_period`), and `upload_log` turns it into an exclusion. It starts at the last copied time, or at the other side's promotion.
- **Cost:** a new primary does not know how long an idle partition had been up to date, so the period then starts at its last write. Release 0.4.0 ignores the new exclusion.
- **Test:** `archive_restores_no_time_at_which_it_lacks_the_writes_of_the_other_side`.
