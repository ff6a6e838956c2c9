# Deleted space did not return

- **Found by** a tester (a model): after a restart that followed a large deletion, and after deleting 200 large values among 60,000 small ones.
- **Cause:** a start counted a range deletion as one entry, and a write sampled about 20 deletions per shard.
- **Fix:** a start reads the deletions of every table, and measures the bytes within their ranges. A write bisects its deleted keys by the stored bytes between them, and reads the values that may exceed 128 KiB.
  If an output then does not fit on the disk, the estimate falls to what that proves.
- **Rejected:** compacting every shard with many tombstones. A few small keys that come and go would rewrite the large values beside them for ever.
- **Tests:** `the_space_of_a_deleted_range_returns_after_a_restart`, `the_space_of_large_values_returns_when_they_are_deleted_with_many_small_ones`.
- **Cost:** three or four reads per table at a start, and up to 16,384 probes per checkpoint, but none while writers wait.

## Overwritten values

The search now also runs among the keys that a write sets. It ends after 32 reads that find no large value, because the keys of an ordinary checkpoint lie far apart, and each would be read.

- **Test:** `the_space_of_large_values_returns_when_they_are_overwritten_with_many_small_ones`.
- **Cost:** a checkpoint reads the large values that it replaces, unless writers wait. The time was not measured.
- **Open:** scattered keys are still sampled (`known_issue_scattered_overwrites_keep_the_space_of_large_values`).

## Restarts

No table shows which of its values are overwritten, so a restart forgot them. The estimates of the shards are now in `engine/garbage-1`, which is rewritten in place after each write and compaction.
It has a checksum and is never synced, because it only chooses compactions. A start takes the higher of that estimate and the one from the deletions in the tables.

- **Test:** `the_space_of_overwritten_values_returns_after_a_restart`.
- **Cost:** one small buffered write per checkpoint and compaction. A power loss forgets the estimates that the kernel had not written yet.
