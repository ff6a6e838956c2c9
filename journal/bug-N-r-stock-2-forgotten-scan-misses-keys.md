# A scan whose plan the server had forgotten missed keys

- **Found by** a tester (a model). A server left during a scan of node-redis, and another client abandoned 1,500 scans. The scan ended without an error, with 15,926 of 20,000 keys.
- **Cause:** an unknown cursor got no later pass, and an unknown later pass ended at once. A repeated page has an unknown cursor too.
- **Fix:** such a scan gets `UNCERTAIN` if a server has left in the last 10 minutes, or if it was in a later pass. Cursors of replica ports have a tag of their own, and continue.
- **Test:** `scan_with_a_forgotten_cursor_fails_if_a_server_has_left_the_slot_map`.
- **Failed attempt:** a further pass over all recent orphans. One server then returned keys twice, which the simulator's checker refused in 10 of 123 seeds.
- **Cost:** the error also reaches clients that keep their list of servers, and would have been complete.
- **What remains** (from reading; not run): a restart of the scanned server also forgets the orphans. That needs two servers to stop within one scan.
