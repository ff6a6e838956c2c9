# A restore exits 0 with the writes of an application among its keys

- **Found by** a model tester. A key that was written to a completed partition stayed, and so did an item in the middle of a long list.
- **Cause:** only the restore of one slot looked at its result, and only for additional keys.
- **Fix:** a key's first transaction deletes it, each further one checks its version, and the last one reports its version. At the end, a scan must find exactly those names and versions.
  Both sides are sums of hashes, grouped by a rounded deadline, so memory does not grow with the keys, and groups that may have expired are not compared.
  The progress of a partition stores its sums, so a repetition restores the changed partitions again.
- **Tests:** `restore_fails_after_the_write_of_an_application_and_its_repetition_undoes_that`, `restore_fails_if_an_application_writes_during_or_after_the_restore_of_a_key`. Against false alarms: `restore_succeeds_while_its_keys_and_fields_expire`.
- **Cost:** one scan and two reads per key. Measured with 400,000 small keys, a quarter of them hashes, in three alternating runs on a saturated machine: 16.9 to 18.8 s instead of 13.3 to 14.9,
  7.2 to 7.9 CPU-seconds on the servers instead of 4.4 to 5.6, and 2.1 to 2.4 in the command instead of 1.4 to 1.5.
  Two more commands per collection, and 16 bytes and a tree entry per hash with expiring fields. A repetition skips no partition with over 256 of those.
  Not checked: a key or a hash with a deadline before the check, or up to 2 s and a sixteenth of the run's duration after it.

| Rejected option (reasoned) | Why |
|---|---|
| Servers refuse the writes | A new replicated state on the hot path, which a killed tool leaves behind, and which 0.4.0 lacks |
| Compare the commit version with the restore's own writes | The sweep, promotions and unselected keys move it too |
| Read the change feed | It is off in a new cluster |
| Compare an export with the input | It reads all data again, also for a small prefix, and the export of a log differs from its result |

## The delayed write of a failed restore (narrowed)

The check also finds such a write, unless it arrives after the end of the next run. Its deadline is that of its call, 60 s, which failovers need. A wait of that length would precede every `admin restore`,
because a `FLUSHALL` deletes all evidence of a predecessor. A deadline of 3 s would fail large writes on slow links for ever. Expected failure: `test_delayed_write_of_a_failed_restore_does_not_follow_the_next_restore`.
