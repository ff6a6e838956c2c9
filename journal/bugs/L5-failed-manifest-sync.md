# One failed sync of the manifest destroyed a store

- **Found by** a tester (a model): one `EIO` on each of three servers left 0 of 2,000 keys.
- **Cause:** RocksDB deletes the tables of a failed ingestion, although the record that names them may be in the file.
- **Fix:** records after [the marker](L4-damaged-manifest.md) are compactions or unacknowledged writes, so any longer prefix whose tables exist is a correct state. If a table is missing, a start tests
  such prefixes on a copy, and installs the longest. It never goes below the marker.
- **Rejected:** truncating the file at the failure. The same fault can fail the truncation, or stop the process first through its log.
- **A wrong guess:** updating the marker before the ingestion seemed enough to name the right manifest. One of about 2,900 seeds of the model test failed to reopen, and did not repeat. The explanation, from the file numbers alone, is that
  RocksDB's own recovery from `ENOSPC` had started a new manifest in between. The marker now also follows a failure. A crash inside that same window still quarantines the store.
- **Tests:** `the_engine_reopens_after_a_failure_of_each_sync_of_a_write`, `a_missing_table_of_a_successful_write_is_not_rolled_back`. **Cost:** that of the marker.
