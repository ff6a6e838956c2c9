# L6: a new cluster merged into an old one

**Found by** a tester (a model), on real processes, without a fault.

**Symptom.** One manager of a new cluster had an address that an old cluster had retired. The old leader made it a voter, it forwarded the
new servers' heartbeats, and `DEL` through those servers deleted the old cluster's keys.

**Cause.** A group sends hellos to the list that its processes started with, and adds any empty manager that answers. `may_join_cluster`
used `all` over the other clusters of the listed managers, which is true if no listed manager has a cluster.

**Fix.** The empty manager decides, because only its `--managers` says where it belongs. It drops every frame of an unlisted sender
unless a listed manager is in that sender's cluster, so it does not answer and is not added. This also covers the address of a manager
that is only down. A manager also drops the server frames that a manager of another cluster forwards.

**Test.** `empty_manager_of_a_new_cluster_ignores_a_group_that_it_does_not_list`.

**Cost.** A replacement must list at least one running member, as the manual already says.
