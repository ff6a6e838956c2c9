# A restore by `--hash-key` appended to a key that was created meanwhile

- **Found by** a tester (a model). A message that arrived between the restore's scan and its transaction stood before the 30,000 restored ones, while its counter was overwritten. The restore exited 0.
- **Cause:** the transaction deleted only the keys that the scan had seen, and the check afterwards accepts every key that was restored.
- **Fix:** it also deletes each key that it writes.
- **Regression:** those deletions first counted toward the 10,000 commands of one transaction, so a second tester (a model) saw 5,000 of 6,000 restored keys. They now count toward no limit: `restore_of_9000_deleted_keys_of_a_hash_key_is_one_transaction`.
- **Test:** `restore_of_a_hash_key_replaces_the_keys_that_are_created_after_its_scan`.
