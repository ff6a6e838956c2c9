# N-r-manager-3: a leader without a working majority kept its role

**Found by** a tester (a model) that reviewed the fix of H6, on real processes. That fix had caused it.

**Symptom.** Of five managers, the leader was cut off from two, and the disk of a third stalled. The fourth could have led with those two, but no partition
failed over in 29 s. Before the fix of H6 it took 0.7 s.

**Cause.** A follower's hellos satisfied the leader's check for a majority without a limit, although the follower could store nothing.

**Fix.** They count only for 3 s after that follower's last reply, which is also the limit of the leader's own write.

**Test.** `leader_whose_majority_needs_a_stalled_disk_steps_down`, which fails without the limit.

**Cost.** This outage lasts about 3 s longer than before the fix of H6. A leader whose majority is stalled steps down even if no other can be elected, as it did then.

The same commit corrects the reply of a rebuild without a map, which said that all partitions had kept their primary when none had.
