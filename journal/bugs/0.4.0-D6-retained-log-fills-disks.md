# D6: the retained log fills the disks, and is dropped before its upload

**Found by** two testers (models). With default settings, 10 MB of overwritten data filled disks of 1,200 MiB, writes got `OOM`, and the archive had dozens of gaps.

| Cause | Fix |
|---|---|
| The size bound was per replica, so 64 replicas could keep 32 GiB | All logs share a quarter of the disk's capacity. Each checkpoint computes the highest limit at which they fit, so only the largest are trimmed. Equal shares would leave one hot partition almost nothing |
| A full disk dropped everything, also what was not uploaded | It keeps six intervals of the archive. The upload cursor would be exact, but only the primary has it, and a backup must continue after a failover |
| A small disk retained less than one interval, which left 7 gaps | A round starts early once the partition has logged half of the size that it is sure to retain (`archive::log_is_uploaded_early_before_a_small_disk_trims_it`) |
| A log could be trimmed only at the end of a checkpoint, so one large checkpoint left nothing | Marks lie at the ends of writes, about an eighth of the log's current size apart. An eighth of the bound was too coarse, because the bound now falls when other logs grow |

The stored format is unchanged: readers already accepted a start inside a block.

**Cost.** A small disk retains less than `--max-size` for its busiest partitions. A checkpoint sorts the sizes of the replicas.

**Tests.** `feed::retained_logs_take_at_most_a_quarter_of_the_disk` and `feed::full_disk_keeps_the_entries_that_the_archive_has_not_uploaded` in the simulator, and
`checkpoint_above_the_size_bound_keeps_its_latest_entries`, `lower_size_bound_keeps_the_latest_entries` and `budget_trims_only_the_largest_logs`.
