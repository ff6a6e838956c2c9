# H11: load stayed on a slow server (K2), and a restart of all servers overloads the leader (K3)

**Found by** the fleet runs, and reproduced on one machine by a tester (a model). Each figure is from one run on a busy machine.

**K2.** The planner counted served requests, which are fewest on a saturated server. The leader now limits the primaries of a server that is saturated
below the median rate. In the tester's script, 5,246 of 1.1 million reads failed instead of 225,749, so the script still fails.
Tests: `slow_store_keeps_only_its_limit_of_primaries_until_that_ends`, and those of `primary_limits.rs`. Cost: a recovered server keeps its limit for up to 10 minutes.

**K3, still open.** The leader encoded the whole map again at each registration, sent unregistered servers the list of all suspects, repeated large deltas without a backoff, and
called a server unfit whose map waited in the leader's queue. Servers also asked their peers for the map every 25 ms. These are fixed; only the first has a test of a whole group,
`restarted_servers_share_the_encoding_of_the_whole_map`. With 100 servers on 6 shared cores, the restart took 16.1 s instead of 20.8 s, with 19 elections instead of 20 and 64 copies
instead of 47. That shows no clear gain. Every server still receives the whole map.

**K14, open.** The client's queue is bounded. Test: `known_issue_backlog_of_a_power_loss_exceeds_the_queue_of_a_client`.

**K18, not attempted.** A restarted member may have an old disk or be a copy, and only the managers can give it an incarnation. Committing without it is unsafe
too, because the managers still count its log as a witness.

**A lead that is no bug.** A full target list does not block an urgent repair during a mass failure: `full_target_list_gets_a_working_target_during_a_mass_failure`.
