# N3-t-tools-3: the health loop passes although only the manager leader has working links

**Found by** a tester (a model), who cut the link between the two followers, or those from the servers to them. The status stayed `healthy`, and the stop of the leader ended all failovers.

**Cause.** The status judged only the leader's links.

**Fix.** A hello lists the managers that its sender hears. A status request also makes the servers send to all managers, and waits until each follower has heard as many servers as work, for at most 2 s.
A missing link clears `healthy`, and adds a warning.

**Test.** `cluster_is_not_healthy_while_a_successor_of_the_manager_leader_lacks_a_link`.

**Cost.** One trailing field in the hello, which earlier releases ignore. A status request waits for about one more hello (100 ms). While a follower misses a server, all servers send to all managers.

**Limits.** The evidence can be 1 s old. It is a count, so an unregistered server can hide one that is missing. Frames from a follower to a server are not tested.

**Review** by another model. The test fails without the fix. Rolling upgrades under load, from 5d6e683 and from the build before this fix, were healthy within 1.3 s of each restart.
With 60 servers and 5 managers, none of 76 status requests had a warning about a link, and the leader did not change.
