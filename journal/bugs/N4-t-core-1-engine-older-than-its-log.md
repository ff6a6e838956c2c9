# N4-t-core-1: an engine that was older than its log served an empty replica

**Found by** a tester (a model), who restarted one server from a copy of its running directory.

**Symptom.** The server was readmitted, became the primary, and answered nil for 100 of 400 keys while the status was healthy.

**Cause.** The log records that a snapshot is installed, but its data is only in the engine. The replay trusted that record.

**Fix.** The catalog record of a snapshot says whether all its pieces are durable. The replay ends at an `Install` or `Attach` record without such a record, and reports the log as damaged.
What precedes it is a correct earlier state. The new record of an incomplete snapshot makes the catalog format 4.

**Tests.** `engine_from_before_a_snapshot_that_the_log_installs_is_repaired` and `replay_ends_at_a_snapshot_that_is_absent_or_incomplete`.

**Cost.** 0.2.0 cannot open an upgraded store. An urgent copy whose last imports overlap needs one more small engine write. An engine image that 0.2.0 took in the middle of a copy of several pieces is not recognized.

**Review** by a second model. The first fix appended a byte to the old record without a new version. The receiver of urgent copies was killed about 90 times, 41 of them under 0.2.0.
No restart reported damage, and the members were identical.

**Review of format 4** by another model. Clusters of e7d3e26, 5d6e683 and 0822573 were killed during a copy, and twice more after the upgrade. All kept their 5,000 keys and passed `admin verify`.
