# N2-t-tools-3: a manager with a stalled disk raises no alert

**Found by** a tester (a model), who stalled the disk of one follower of three. `admin status` showed `stalled`, but `cluster_down_managers` stayed 0 for the 20 s that were sampled.

**Cause.** `describe_cluster` counted only the state `down`.

**Fix.** It counts `stalled` too, at no cost. The tester's script reads 1 in five of five samples with the fix, and 0 without it.

**Test.** `test_manager_with_a_stalled_disk_counts_as_down` in `tests/monitoring`.
