# One write of 225 kB exhausted the memory of all replicas

- **Found by** two testers (models): `SADD` of 16,000 members under a name of 60 kB, and `DEL` of 12,000 hashes of 500 fields.
- **Cause:** the log has a name once, and a `DEL` in 30 bytes. The checkpoint expanded both into one batch per replica.
- **Fix:** operations reach the engine in parts of 1 MiB. A table can end inside a deleted range, and ends at 16 MiB of index. New writes encode a long name again every 4 KiB that it would save, so
  the limit of 48 MiB also bounds the disk space. RocksDB no longer pins top-level indexes, and the table reader declines tables whose index is mostly long keys.
- **A wrong guess:** the script passed with the parts alone, at 49 MiB, probably because its checkpoint had not ended on the loaded machine. Opening a log of 5d6e683 under a data limit of 1 GiB then
  killed all three servers. Each table keeps its first and last key in memory several times, and there were hundreds of tables of about 1 MiB. Tables and shards now grow with the length of their keys.
- **Measured:** that log (12,000 members) opened with `--memory 512MiB`. The peaks were 195 to 211 MiB after its checkpoint, and 461 to 511 MiB after ten more and their compactions. It needed 1.4 GB of disk.
- **Tests:** `the_elements_of_one_key_reach_the_engine_in_small_parts`, `long_keys_within_a_deleted_range_are_divided_among_tables`, `a_long_name_counts_towards_the_size_of_its_elements`.
- **Cost:** one request can write only about 800 members under a name of 60 kB, and 240,000 under one of 1 kB.
