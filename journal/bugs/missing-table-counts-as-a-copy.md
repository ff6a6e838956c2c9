# A server with a missing table counted as a full copy

- **Found by** a tester (a model).
- **Symptom:** a server whose table was deleted kept running, or started again, and the cluster was reported healthy. A [newer format](O8-unknown-table-format.md) went unnoticed in the same way.
- **Cause:** with a limit on open files, RocksDB opens about 16 tables at a start, and checks no other. Later, an open descriptor hides a deletion.
- **Fix:** a start checks the size and the footer of every live table, and a thread repeats the check of the sizes every 2 s. A failure counts only if the table is still live
  afterwards, because a compaction may have deleted it.
- **A first design** would have removed the operator's way to use a damaged last copy, since that store could never start again. The quarantine now leaves the file `engine/quarantined`.
  With it, the engine opens despite such damage. A release or a start with intact tables removes it.
- **Tests:** `a_start_checks_every_table`, `a_missing_table_is_accepted_after_a_quarantine_until_all_tables_are_intact`, `table_that_is_deleted_from_an_idle_server_is_noticed_without_a_read`.
- **Cost:** one read per table at a start, and one `stat` per table every 2 s. Damage inside a table is still found by reads, compactions and the background comparison.
