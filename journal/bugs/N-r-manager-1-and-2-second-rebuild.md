# N-r-manager-1 and N-r-manager-2: a second rebuild undid two fixes of the first

**Found by** a tester (a model) that reviewed the fixes of N-tools-1 and N-tools-2. Both were shown on real processes.

## Damaged logs became witnesses

**Symptom.** Partitions waited because two logs were damaged. After a second rebuild without `--accept-data-loss` they served, and 100 of 200
acknowledged keys were absent.

**Cause.** The marker `lost-records` applied only to a member whose incarnation was the store's latest promise. The second rebuild kept the members of
the first, and raised the promise.

**Fix.** It applies to the incarnation of any rebuild, which is the rule that the simulator's oracle already had.

**Test.** `logs_that_were_known_to_be_damaged_are_no_witnesses_after_a_rebuild` now rebuilds twice, and fails without the fix.

## A left-out server replaced newer writes

**Symptom.** A server that a rebuild without a map had left out answered the survey of the next rebuild, and so became a store of the cluster. It was admitted
with its abandoned entries, and all 50 later writes were lost once it became the primary.

**Cause.** A follower compared the primary's entries only with the committed entries in its memory. It accepted any version that a checkpoint had stored.

**Fix.** Epochs never decrease along a log, so an entry before the log's base must not have a later epoch than that base. A new history always starts with
a later epoch. The store exits with `stored data is invalid`, as it already did for a conflict in memory. This holds however the store has returned.

**Test.** `trimmed_log_conflicts_with_an_earlier_version_of_a_later_epoch` covers the comparison. The whole scenario ran only as the tester's script.

**Cost.** One comparison per check.

## A correction to L17

SIGKILL can tear a write too: with values of 2 MB, 2 of 48 killed servers dropped their last batch.
