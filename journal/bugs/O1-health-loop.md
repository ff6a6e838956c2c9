# O1: the health loop passed although the next stop was unsafe

**Found by** a tester (a model), on real processes.

**Symptom.** A manager whose disk had been stalled for 10 s was a `follower`, and the stop that the loop permitted ended the quorum. On an idle
cluster the loop also passed for 310 ms after a server froze.

**Cause.** The status described what had last been heard. An idle group writes nothing, so nothing tested a follower's disk.

**Fix.** A status request writes an entry, and waits until every voter has synced it and every server has sent a heartbeat after the
request arrived. A manager that lacks an entry for 1 s is `stalled`, and a silent server is `down` after the absence timeout.

**Tests.** `idle_follower_with_a_stalled_disk_is_shown_at_once` and `silent_server_is_never_shown_as_up`.

**Cost.** A status takes up to one heartbeat interval longer, or 1 s just after a failure, and one small write on each manager.

## Broken links on an idle cluster

A tester (a model) showed that the loop still passed while one server reached only the managers, because idle pairs exchange no frames. Each status request now makes every
server probe the other members of its partitions, including the other backup, and waits for the results. These probes start no failure timeout.

**Tests.** `idle_cluster_is_not_healthy_while_two_members_do_not_reach_each_other` and `idle_cluster_is_not_healthy_while_a_member_receives_nothing_from_the_managers`.

**Cost.** A status takes 0.5 s longer beside a broken link, and once 2 s beside a server that receives nothing from the managers.

A tester (a model) also found that `cluster_down_managers` ignored the state `stalled`, so no alert fired. See [N2-t-tools-3](N2-t-tools-3-stalled-manager-raises-no-alert.md).
