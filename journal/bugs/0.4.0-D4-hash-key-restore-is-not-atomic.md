# A small `--hash-key` restore is not one transaction

- **Found by** a tester (a model). A reader saw 69,632 of 80,000 members of a 2 MiB restore. In another run, half of a concurrent transaction survived.
- **Causes:** the batch ended at 8 MiB of key name times arguments, a sixth of the real limit. The keys to delete are listed before the transaction.
- **Fix:** the limit follows from that of a write. After the transaction the restore lists the keys again, and fails if there is one that it has not written.
- **Rejected:** deleting the listed keys whose version precedes the transaction. A key that was created before it and changed after it looks like a new one. No
  watch covers the creation of unknown keys.
- **Test:** `restore_of_a_hash_key_is_one_transaction_and_fails_if_a_key_is_created_meanwhile`.
- **Later:** [every restore checks its result](0.5.0-restore-succeeds-with-foreign-writes.md).
