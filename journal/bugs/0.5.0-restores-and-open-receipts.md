# A backup omits an undelivered item, and a restore in place doubles one

- **Found by** a model tester, with a consumer that closed in the middle of its reply.
- **Causes:** an export had only user keys, and the item was in a hidden receipt. A restore in place deleted only existing keys, so it did not cancel the receipt of an empty queue.
- **Fix:** an export ends with the dead letter of each open receipt whose key has not been deleted, in a hash that the snapshot lacks. A restore deletes every collection before its first member.
- **Tests:** `test_backup_has_the_item_of_an_undelivered_pop`, `test_backup_has_no_item_of_a_deleted_queue`, `test_restore_in_place_cancels_the_receipt_of_an_empty_queue`.
- **Cost:** the backup of a busy queue has dead letters of items that were delivered a moment later.
- **Open:** the archive has no hidden keys (`test_archive_has_the_item_of_an_undelivered_pop`). It would need the receipts and the pop records in its log objects and pages. Those are selected by slot and by the
  name of a user key, which a receipt lacks, and every popped item would be uploaded once more. That change of format was not built.
- The test of the restore in place used `--hash-key`, whose transaction already deleted each key, so it had stopped showing the bug. It now uses a prefix.
