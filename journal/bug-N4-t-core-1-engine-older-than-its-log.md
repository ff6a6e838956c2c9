# N4-t-core-1: an engine that was older than its log served an empty replica

**Found by** a tester (a model), who restarted one server from a copy of its running directory.

**Symptom.** The server was readmitted, became the primary, and answered nil for 100 of 400 keys while the status was healthy.

**Cause.** The log records that a snapshot is installed, but its data is only in the engine. The replay trusted that record.

**Fix.** The catalog record of a snapshot says whether all its pieces are durable. The replay ends at an `Install` or `Attach` record without such a record, and reports the log as damaged.
What precedes it is a correct earlier state. The mark is a byte after the record of an *incomplete* snapshot, so both releases read each other's catalogs.

**Tests.** `engine_from_before_a_snapshot_that_the_log_installs_is_repaired` and `replay_ends_at_a_snapshot_that_is_absent_or_incomplete`.

**Cost.** An urgent copy whose last imports overlap needs one more small engine write. An engine image that 0.2.0 took in the middle of a copy of several pieces is not recognized.
