# The standby oracle compares the versions of different partitions

**Found by** seeds 299 and 671 of `standby-swarm`, which reported a reused version after a promotion.

**Cause.** The oracle compared each new version with the highest old one of all partitions. That held while every offset came from the clock. A promotion now adds 2^36, and the repair of one stranded
partition promotes only that one. In seed 299, partition 0 went from 1800068729106462 to 1800137449082650 and partition 1 from 1800000008452731 to 1800068728307899, so neither reused a version.

**Fix.** The oracle compares within each partition, since a key never changes its partition. The product is unchanged.
