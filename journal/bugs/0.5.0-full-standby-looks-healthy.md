# A standby with a full disk never recovered, and `standby status` exited 0

- **Found by** a model tester. The standby refused the deletions that would have freed it, and `attach --replace` skipped its partitions, because they followed.
- **Cause:** the state of a pair ignored the full disk.
- **Fix:** `status` fails and names the remedies, and `attach --replace` empties such a copy.
- **Rejected:** admitting payloads that only delete. The log is applied in order, and the refused writes precede the deletions.
- **Test:** `copy_on_a_full_disk_fails_the_status_and_can_be_replaced`.
- **Cost:** without more space, the remedy is a new seeding.
- **Open:** it does not recover by itself, also if no other write precedes the deletions (`test_standby_with_a_full_disk_copies_a_deletion`).
