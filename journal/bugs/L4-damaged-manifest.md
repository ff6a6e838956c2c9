# A damaged manifest went unnoticed

- **Found by** a tester (a model): after a truncation or one flipped bit, a server answered nil for a sixth of the keys.
- **Cause:** RocksDB takes such a tail for a torn write, opens an earlier state and deletes the newer tables. The log then installed replicas whose data was gone.
- **Fix:** after each ingestion and each open, a marker's name records the number, the synced length and the CRC32C of the manifest. A start checks it before RocksDB opens anything.
  The length is RocksDB's, not the file's, which includes unsynced bytes and would quarantine every member after a power loss.
- **Test:** `a_manifest_that_lacks_a_successful_write_is_damage_and_no_table_is_deleted`.
- **Cost:** a rename and a directory sync per engine write, and a second if a compaction has ended since; usually one read-only open per start. A directory of an earlier release has no marker at its first start.
