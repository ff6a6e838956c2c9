# An old disk confirmed a log with a damaged last batch

- **Found by** a tester (a model), in 3 of 3 runs. All members were killed. One returned with an image of 4 s before, one with a flipped bit in its last batch, and the intact one 4 s later.
  The acknowledged write was lost in a healthy cluster.
- **Cause:** the recovery [waited for the third member](L17-damaged-last-batches.md) only if every witness had dropped a batch. The old disk had not, so it vouched for the other log.
- **Fix:** a log below the commit floor is provably old, and does not count in that rule.
- **Test:** `old_disk_does_not_confirm_a_log_with_a_damaged_last_batch`, which failed without the fix.
- **Cost:** an old disk, a torn write and a dead server together need the operator.
- **Open:** an image from the last second may still reach the floor. That is the case of two old disks, whose proof applies: the running nodes have the same state as after a power loss
  in which one member had not received the write, and the other tore it. The promise to survive a power loss and one dead server requires service then.
