# A restore that was repeated after a promotion and a failback skipped lost partitions

- **Found by** a tester (a model). It exited 0 with 1,748 of 4,000 keys missing.
- **Cause:** the progress of a restore named the cluster and its forced recoveries. A failback copies that progress to the first cluster again, without the keys that the promotion has lost.
- **Fix:** it also names the generations of the control records, which every activation raises.
- **Cost:** a switchover or an attachment also makes a repeated restore start from its first partition.
- **Test:** `restore_that_is_repeated_after_a_promotion_and_a_failback_skips_no_partition`.
