# After a stall of all disks, one stalled disk stopped writes for seconds

- **Found by** a tester (a model), as a regression of [the tolerance for a shared disk](0.4.0-U2-busy-shared-disk.md). For 16 s after such a stall, writes stopped for up to 1.85 s instead of 50 ms. With the disks of a
  primary and one backup stalled together, they stopped for 3.8 s instead of 2.05.
- **Cause:** the length of the common stall raised the timeout of every later write. In the second case, the backup heard only its primary, took the two for all disks, and stayed fit until it was the next primary.
- **Fix:** the stall counts in full only for a disk that has not finished a write in under 255 ms since then. An idle disk writes a probe record to show that. Any other disk gets at most 120 ms, as peers do, because it has the
  backlog to write. A server whose peers are all unfit has no common stall.
- **Rejected:** a comparison of the write's start with the end of the stall. A primary does not know when a backup's write started, and its own measurement of the lag starts only after that end.
- **Failed attempt:** with the probe, the stall of the last disk no longer grew with outdated reports, and its decay then evicted a disk that stalled for 1.5 s beside two of 0.7 s. A disk within the stall now has no decay.
- **Tests:** `disk_that_stalls_after_all_disks_is_evicted_promptly` took 3,145 ms before, and now requires 300. `stalled_disks_of_the_primary_and_a_backup_are_no_common_stall` fell from 3,631–3,778 ms to 1,992–2,020 (simulated).
- **Cost:** a disk that recovers from a common stall, and then stalls alone for over 150 ms, is evicted again, unless the median disk has had a write of half that length. While all disks take over 255 ms, idle servers keep writing probe records.
