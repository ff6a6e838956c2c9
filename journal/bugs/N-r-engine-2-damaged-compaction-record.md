# A damaged record of a compaction went unnoticed

- **Found by** a tester (a model), as a variant of [the damaged manifest](L4-damaged-manifest.md).
- **Symptom:** after the loss of the manifest's last 10 bytes, 3 of 6 servers deleted their newest table, and 2 of those started as usual members. By reading, no answer is wrong: a read of the lost range reports damage.
- **Cause:** the marker followed only writes, so the last records of an idle store, which are compactions, were not protected. RocksDB was expected to report their missing inputs, but it opens only a few tables at a start.
- **Fix:** the marker also follows each compaction.
- **Rejected:** refusing to start with any missing table. The last copy of a partition could then not serve its other keys.
- **Test:** `a_manifest_that_lacks_a_finished_compaction_is_damage_and_no_table_is_deleted`.
- **Cost:** a rename and a directory sync per compaction.
