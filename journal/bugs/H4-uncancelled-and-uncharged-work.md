# Requests outlasted their refusal, or were not charged

- **Found by** testers (models).
- **Symptom:** `SINTERCARD` or 80,000 `ZPOPMIN` kept a partition closed for minutes after `TRYAGAIN`. A transaction on a new key stopped the
  event loop for 10 s. Three `SCAN` patterns occupied the bulk lane, which also frees checkpoints.
- **Cause:** only scripts read the cancellation flag, and the overlay of a request charged nothing. Each pop stepped over all earlier
  deletions.
- **Fix:** `charge_work` fails after a cancellation, and the job discards its output. The overlay charges, and remembers the empty range at
  each end. Glob matching checks the flag, and a scan with a pattern above 128 bytes runs on the threads of long requests. `CONFIG GET`
  accepts 16 KiB of patterns.
- **Tests:** `cancellation_ends_a_running_request`, `cancelled_request_releases_its_partition_and_has_no_effect`,
  `slow_key_scan_avoids_the_bulk_lane_and_yields_no_page_after_its_cancellation`, `pops_of_a_transaction_do_not_revisit_earlier_deletions`,
  `reads_of_a_key_that_the_transaction_has_created_count_as_work`.
- **Cost:** transactions and scripts that read their own writes move to a job sooner. The reported transaction of 30,000 `ZCOUNT` visits 450
  million members, so it now ends at the hold timeout of 4 s instead of stopping the server.
- **Open:** that timeout. On a loaded machine, 10,000 pairs of `ZADD` and `ZCOUNT` took 0.9 s and 20,000 took 2.6 s. 30,000 and 60,000 got `TIMEDOUT` after 4.1 s, and left no key.
  A logarithmic count needs an order-statistic index, and so a new stored format. That was not attempted. **Test:** `known_issue_zcount_reads_every_member_of_its_range`.
