# A scan whose plan the server had forgotten missed keys

- **Found by** a tester (a model). A server left during a scan of node-redis, and another client abandoned 1,500 scans. The scan ended without an error, with 15,926 of 20,000 keys.
- **Cause:** an unknown cursor got no later pass, and an unknown later pass ended at once. A repeated page has an unknown cursor too.
- **Fix:** such a scan gets `UNCERTAIN` if a server has left in the last 10 minutes, or if it was in a later pass. Cursors of replica ports have a tag of their own, and continue.
- **Test:** `scan_with_a_forgotten_cursor_fails_if_a_server_has_left_the_slot_map`.
- **Failed attempt:** a further pass over all recent orphans. One server then returned keys twice, which the simulator's checker refused in 10 of 123 seeds.
- **Cost:** the error also reaches clients that keep their list of servers, and would have been complete.

## A restart of the scanned server

A restart also forgot the orphans, so the scan ended without them and without an error. All partitions now count as orphaned at a restart. A forgotten cursor also counts
the departures since its connection's previous scan, and not only those of 10 minutes.

- **Rejected:** storing the orphans in `recent-primaries`. A server can leave, and return, while this one is down.
- **Test:** `scan_is_complete_or_fails_if_its_server_restarts_after_another_has_left`.
- **Cost:** every scan that spans a restart of its server gets `UNCERTAIN`, and one that starts within 60 s after it reads the whole cluster.
