# A version decreases after a second forced recovery (open)

- **Found by** a tester (a model). A restored cluster lost two disks, and then all three. One key had the versions 1799622270093006, 1799690994164757 and 1799622282172001.
- **Cause:** a recovery continues at the later of the time in microseconds and the last known version plus 2^36, which protects it from a slow clock. If the versions already follow the clock, that puts them 19 hours ahead.
  A recovery that knows nothing of this one has only the clock.
- **Attempts,** on paper:
  - A fixed lead over the clock for a recovery without any history fails for the sequence total, partial, total.
  - A lead of 2^36 per epoch orders all recoveries of one cluster. But a restore of an earlier backup into another cluster, and a promotion, know no epoch. They would then be behind after a single recovery, which is safe today.
  - Without the margin, a slow clock reuses versions after one recovery. A smaller margin shortens the 19 hours, and the tolerated loss in proportion.
- **What a fix needs:** the managers must store each partition's highest offset before a primary uses it. That is a new format of their state, and still does not cover a restore into another cluster.
- **Test:** `known_issue_recovery_without_any_member_lowers_the_versions_of_a_recent_recovery`.
