# N4-t-tools-3: `admin status` reported no leader while a zone was cut off

**Found by** a tester (a model), whose `--address` started with the servers of the isolated zone. `admin backup` failed too.

**Cause.** The error of the first server was final. The isolated manager said `no leader` before the staggered attempts had reached another zone.

**Fix.** That error counts only once all other attempts have failed, or the timeout of 5 s has passed. There are at most ten attempts, spread evenly over the list, so all start within that time.

**Test.** `status_is_available_while_the_first_listed_servers_reach_only_a_leaderless_manager`.

**Cost.** A true refusal takes 0.5 s longer per further address, up to 5 s in total.
