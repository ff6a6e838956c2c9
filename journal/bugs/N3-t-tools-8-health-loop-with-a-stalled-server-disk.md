# N3-t-tools-8: the health loop passes although a server's disk is stalled

**Found by** a tester (a model). Without client writes, the status stayed `healthy` after `stall-disk` on one of three servers, and the stop of another ended all writes.

**Cause.** A server measured its disk only by log writes, and an idle one makes none.

**Fix.** The link check of a status request also writes a probe record, and finishes once a log write has synced or the server is unfit. A partition with an unfit member is degraded at once, not after 1 s.

**Test.** `idle_cluster_is_not_healthy_while_the_disk_of_a_member_is_stalled`.

**Cost.** One sync per idle server and status request. If that sync is slow, the server loses its roles, as it would after a client's write.

**Review** by another model. The test fails without the fix. A delay of 150 ms on all disks changes no role. With 40 ms on one idle server's disk, or 600 ms on all, status requests alone make a server unfit.
