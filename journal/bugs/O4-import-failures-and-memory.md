# O4: an import failed, stalled in its cut-over, or exceeded its memory

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One `BUSY` ended the import | Only I/O errors were retried | `BUSY`, `LOADING` and `OOM` are too, also for `PSYNC` | `continues_after_the_source_was_busy` |
| No reconnection after a silent drop | The 30 s began before the 60 s of silence | They begin at the first failure, and TCP keep-alive is on | `retries_after_a_silence_that_exceeds_the_retry_timeout` |
| A cut-over of minutes after one `LREM` | Each of 1,954 `LRANGE`s walked the list | Lists are read in chunks of 8 MiB | `long_list_is_read_in_few_chunks` |
| No cut-over while hash fields expire | Their `HDEL`s counted as writes | Deletions from unsupported keys do not | `only_deletions_from_unsupported_keys_may_be_field_expiries` |
| A hash without deadlines was refused | Types 22, 24 and 25 were never decoded | They are, and count as plain hashes without a deadline | `reads_a_hash_whose_last_deadline_was_removed` |
| Type 28 failed with `--skip-unsupported` | Unknown type | Arrays are skipped; the layout was read from replies of Redis 8.8 | `skips_arrays_with_every_kind_of_element` |
| 1,140 MiB for a list of 49 MiB | All four threads decoded it | `skip_value` decodes nothing | `skips_the_nodes_of_a_list_without_decoding_them` |
| 3,450 MiB for 24 files | Queue limits were divided per file | They are divided by all threads, and the sample size by the primaries | `memory_does_not_grow_with_the_number_of_files` |

The walk of an irregular list is still quadratic, with 160 times fewer steps for items of 100 bytes. Copying such a list again would be linear, but the cut-over must not overwrite keys.
The manual's "plus the largest key" was wrong in itself: a decoded member has about 40 bytes of overhead, and each thread holds one key. It now says so.
