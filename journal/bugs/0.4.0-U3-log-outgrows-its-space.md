# The log outgrew its space

- **Found by** testers (models). A separate volume for `log/` filled without a warning, and pops on a small full disk used up its reserve. Both stopped the partitions.
- **Cause:** only memory and time bounded the log. A batch fills whole sectors of 4 KiB, so small writes one at a time take a hundred times their size, for the 8 s until a checkpoint.
  The volume of the log was not measured either.
- **Fix:** one limit for both. The needed part of the log, with its padding, may take a third of its files plus the free space. A checkpoint starts at half of that. In the last quarter the
  member offers its primaries a falling write limit, as it does for memory. A separate volume is almost full below 64 MiB of such space, and full below 32 MiB.
- **Measured** with `log/` on a tmpfs of 34 MiB and one writer of 1 kB items for 25 s, one run each. Before, two of three servers were unfit and no partition served after 13,479 writes.
  After, all 57,689 writes succeeded, the log took 22 MiB, and the status had a warning.
- **Measured** with three clients that pop from a full disk of 64 MiB for 40 s, at about 1,000 pops per second, one run each. Before, the log grew from 17 to 49 MiB, and the reserve fell from 20 MiB to its last 4.
  After, the log grew from 15 to 30 MiB, and the reserve kept 16. The machine was too busy for the rate at which the partition had stopped.
- **Cost:** a server with less than six times one checkpoint's log in free space has more checkpoints.
- **Tests:** `small_writes_keep_the_log_within_its_space`, `full_volume_of_the_log_makes_the_disk_full`.
