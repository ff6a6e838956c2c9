# Deleting many small collections on a full disk exceeds `--memory`

- **Found in** the project's records (K45), and confirmed by a tester (a model): 300,000 small hashes reached 332 MiB of 192.
- **Cause:** a full disk had no budget for point deletions, so each hash became a [range deletion](../range-deletions.md), which stays in memory until a compaction.
- **Fix:** a full disk still has its working space, and now gets a sixteenth of it like any other. The budget falls to 0 as the free space halves, so tombstones cannot [take the space of compactions](H1-tombstones-on-full-disks.md). After `NoSpace` it is 0 as before.
- **Tests:** `test_mass_deletion_on_a_full_disk_stays_within_the_limit`, `tombstones_take_at_most_half_of_the_working_space`.
- **Open:** beyond that budget, range deletions are still unbounded (`known_issue_range_deletions_without_a_tombstone_budget_are_unbounded`, which counts them). The test's fault reports a full disk that has ample free space, so a small disk was not measured.
