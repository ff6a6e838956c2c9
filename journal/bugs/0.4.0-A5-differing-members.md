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
