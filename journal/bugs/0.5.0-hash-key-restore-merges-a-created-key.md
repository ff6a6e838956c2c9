# A restore by `--hash-key` appended to a key that was created meanwhile

- **Found by** a tester (a model). A message that arrived between the restore's scan and its transaction stood before the 30,000 restored ones, while its counter was overwritten. The restore exited 0.
- **Cause:** the transaction deleted only the keys that the scan had seen, and the check afterwards accepts every key that was restored.
- **Fix:** it also deletes each key that it writes.
- **Cost:** one more command for each key that is absent, which counts toward the 10,000 of one transaction.
- **Test:** `restore_of_a_hash_key_replaces_the_keys_that_are_created_after_its_scan`.
