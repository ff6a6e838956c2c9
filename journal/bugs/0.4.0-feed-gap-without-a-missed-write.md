# The feed reports a gap although no write was trimmed

- **Found by** a tester (a model). A consumer read all writes and stopped. After a rolling restart and an idle time above the retention, its cursor had a gap.
- **Cause:** each new primary logs an empty entry. It expired like a write, so the retained log no longer started at the cursor.
- **Fix:** the last write of each checkpoint gets a mark, and the empty entries behind it are trimmed only together with a later write. The format is unchanged.
- **Test:** `expired_entries_without_a_write_are_no_gap`. As an expected failure it had failed for another reason: the managers refused its retention of 1 s.
- **Cost:** an idle partition keeps a few bytes per change of primary.
- **Remains:** an entry that changes only hidden keys, such as the expiry of an exactly-once record, counts as a write (`known_issue_expired_entry_with_only_an_internal_record_is_a_gap`).
  A standby needs those entries, so for it the gap is real. Keeping them would retain stored replies without a bound of age, and the marks would need a second counter, which is a new format.
