# A restore deletes keys that the cluster cannot take back

- **Found by** a tester (a model). With one full disk, a restore deleted live keys, and failed at its first write: 252 of 2,000 keys remained. After a boot with fast clocks, a restore
  exited 0, and all its keys with a TTL had expired.
- **Cause:** neither restore examined its target. Deletions are permitted on a full disk, and a partition's time never goes back.
- **Fix:** both refuse a partition that has a full disk, is inactive, or whose time is over 2 s ahead of the clocks; `--accept-early-expiry` permits the last. A write that gets `OOM`
  is repeated for 60 s.
- **Test:** `restore_refuses_a_full_disk_and_a_partition_time_in_the_future`.
- **Remains:** a restore does not predict whether its data will fit. It can be repeated once there is space.
