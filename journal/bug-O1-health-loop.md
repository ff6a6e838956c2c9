# O1: the health loop passed although the next stop was unsafe

**Found by** a tester (a model), on real processes.

**Symptom.** A manager whose disk had been stalled for 10 s was a `follower`, and the stop that the loop permitted ended the quorum. On an idle
cluster the loop also passed for 310 ms after a server froze.

**Cause.** The status described what had last been heard. An idle group writes nothing, so nothing tested a follower's disk.

**Fix.** A status request writes an entry, and waits until every voter has synced it and every server has sent a heartbeat after the
request arrived. A manager that lacks an entry for 1 s is `stalled`, and a silent server is `down` after the absence timeout.

**Tests.** `idle_follower_with_a_stalled_disk_is_shown_at_once` and `silent_server_is_never_shown_as_up`.

**Cost.** A status takes up to one heartbeat interval longer, or 1 s just after a failure, and one small write on each manager.

**Still open.** A tester (a model) showed that the loop passes on an idle cluster in which one server reaches only the managers, as it did before this fix. Idle pairs
exchange no frames. No fix was attempted: the status would have to make every pair probe, and wait for the results. After `admin verify` the loop does not pass.
Test: `test_idle_cluster_is_not_healthy_while_a_server_reaches_no_other`.
