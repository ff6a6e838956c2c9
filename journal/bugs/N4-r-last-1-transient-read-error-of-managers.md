# N4-r-last-1: one transient read error discarded the managers' state

**Found by** the model that reviewed [the fix for unreadable files](N4-t-core-5-unreadable-manager-file.md), which caused it.

**Symptom.** After a single `EIO` at the start of two or three managers, the group had no leader until `admin recover --managers`. Before, a restart was enough. No client's write was lost.

**Cause.** `DurableLog::open` renamed the state file after the first failed read, even if the next read succeeded, or syncs failed too.

**Fix.** After a failed read, the manager writes and syncs a temporary file, and reads everything again. If the write fails, it exits with its state intact.
Only a second failed read discards the state.

**Test.** `transient_read_error_of_all_managers_loses_no_state`, which failed without the fix.

**Limit.** Reads that fail before and after a successful sync count as a bad sector, even if they would succeed later. On a majority, that still needs a rebuild.
To avoid it, a manager would have to keep its files until a leader admits its new id. That was not attempted.
`known_issue_repeated_read_errors_of_a_majority_discard_its_state` is expected to fail.

**Review** by another model: correct, and no existing test was changed. Under load on real processes, three managers kept their state after one `EIO` from the log or the state file, and after failed reads and syncs.
One manager with repeated read errors rejoined as an empty one. No write was lost. An earlier build needed a rebuild after one `EIO` on two managers.
