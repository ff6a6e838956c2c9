# H7: replicas stayed on a server that could not serve them

**Found by** two testers (models), on real processes.

## A server that reached the managers, but no peer

It was evicted, but stayed a target for ever, while the status said "catching up; no action needed". A primary named failing followers only
while it had no working backup.

Heartbeats now list the unreachable learners, which the primary keeps probing. After the replacement timeout the planner replaces such a
target, and avoids that link for 10 minutes, since it would otherwise restore the evicted holder at once. The existing accusations were not
reused: they also exclude a store from urgent repairs, and one that lasted 10 minutes could prolong an outage after the link has returned.
Test: `target_that_only_the_managers_reach_is_replaced`.

## A full disk with small partitions

The planner compared estimated sizes with the capacity, and skipped partitions of size 0, which RocksDB estimates for less than one block. A disk
whose level is `Full` now gives away those too, and others up to 128 MiB at a time, because the level lags behind the moves.
Test: `a_full_disk_gives_away_partitions_whose_estimated_size_is_zero`.

## A clone with the original's addresses

`refuse_copy` took every process at the registered address for a restart. Such a process now waits until the registered one has been silent
for 300 ms, and is refused as a copy if that sends another heartbeat. A server that restarts at once therefore registers up to 300 ms later.
Test: `copy_that_advertises_the_address_of_its_running_original_does_not_register`.
