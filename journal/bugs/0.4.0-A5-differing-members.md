# Differing members kept serving, and the repair kept the wrong one

**Found by** a tester (a model), who changed one stored byte and corrected its checksum. With two members, reads returned the wrong value after `admin verify` had failed.
A third member then copied it, and the two outvoted the correct one.

**Cause.** Only a single outlier beside two equal digests was acted on, and a copy counted as a vote.

**Fix.** After a difference, every member diverges unless two independent members have its digest. A diverged member serves nothing and gives no snapshot, and the primary hands over to none.
A replica from a snapshot is an `UnverifiedCopy` until three members agree. That also covers a copy that was made *before* the comparison. Backups report that state from feature version 2 on.

No new command chooses a side. A former member that catches up from the log is independent, and takes over by itself. Otherwise a forced recovery chooses, and the other data is superseded.

**Rejected.** Counting a copy once it equals its source: that comparison cannot fail for the error in question. A comparison before each copy: it would delay every repair by a scan.

**Tests.** In the simulator's `histories.rs`: `two_differing_members_stop_serving_until_the_third_has_caught_up`, `forced_recovery_chooses_one_of_two_differing_members_and_keeps_the_other` and
`copy_is_no_vote_for_its_source_until_three_members_have_agreed`.

**Cost.** Such a partition is down until a former member returns or an operator acts. That includes a wrong member beside a copy and its source, before the next comparison, which was repaired automatically.
A wrong value is still served until a comparison finds it.

**Regression.** A reviewing tester (a model) replaced a server, and then changed a byte of the primary. The first version ignored every copy, so all three members diverged, and the advised
recovery kept the wrong one. A copy now records its source, in its extension and as the payload of the log record that installs it, from feature version 2 on. It votes if it differs from that
source, and the source is no copy itself. Test: `copy_votes_against_its_source_also_after_a_restart`.

**Open.** If the copy equals its source, or its source is unknown or no member, nothing shows which side is right. A forced recovery then ranks only the logs, and its preview does not show the digests.
`known_issue_forced_recovery_can_keep_the_member_that_differs_from_a_copy_and_its_source` shows it. The other side's data is kept as a superseded replica.

No ranking of today's reports is right. Let C be a copy of A, and let B differ from both. In one run A is damaged before the copy, and in the other B is damaged. Both have the same logs, origins and
pattern of digests, and need opposite choices. A preference for A and C is right more often, because B's error has the longer period in which to occur, but it restores the original bug for forced recoveries.

| Further evidence | Why it was not built |
|---|---|
| A comparison right after each admission of a copy | It shortens the period from up to 10 minutes to one scan, but does not remove it. Each repair would scan three replicas while the cluster is degraded |
| A checksum of the data that each log entry updates | Each member could then check itself. Every write would have to read the value that it replaces |
