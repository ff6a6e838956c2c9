# Relaxed tests could hide bugs

**Found by** a model that read the project's records (T23 to T38). Another model, which wrote none of the relaxations, reviewed them.

## Restored

- **A known issue that passed was only skipped** (T18). It now fails CI after three passes in a row; a stall can turn the reply that shows the bug into a timeout. 19 of the Python tests were strict at first, and each showed its bug at load
  averages of 10 to 70 on 8 cores. The others may depend on a race, a peak of memory or a false failover, and say `depends_on_race=True`. The Rust tests were already strict. Test: `test_repeated_pass_fails_the_run`.
- **CI did not run `recovery_audit.py`** (T38). `tests/recovery/run` runs both subjects with two faults. It passed 12 of 12 runs in 93 to 105 s, at load averages of 40 to 56 on 8 cores (measured). Its restores use a proxy with the default reply timeout.
  One of the 11 earlier trials found [a real bug](0.5.0-hash-key-restore-of-an-empty-stream.md), which the developers found at the same time.

## Kept, with the reason

| Relaxation | Where it remains | Reason |
|---|---|---|
| A reply timeout of 15 s (T24) | `Proxy::start` of the Rust tests, the audit, and the Django, library, standby and most upgrade tests. Servers without failover have 4 s | They require every reply to succeed. With 1.5 s, a stall of the machine fails a write, which is a known issue with its own test. The default is used by a part of `proxy/reply_timeouts.rs`, `tests/clients`, most of `tests/known_issues` and the audit of restores |
| tmpfs (T25) | Every Python suite but the audit, and the Rust tests that start a cluster in memory | They check no durability, which a killed process cannot test on any file system. On one disk their syncs cause each other's failovers. Slow syncs are injected by `test_slow_disks.py` and the simulator, and the audit and the other Rust tests use the disk. No test has a standby on a slow disk |
| The released executable (T38) | CI tests the build without a profile | It needs `llvm-profdata`, which the toolchain lacks, and two more builds. Every Python suite accepts it as `RUSHKV` |
| Exemptions for the quorum of servers (T23) | The swarm | [Safety needs those waits](../necessary-waits.md). Each has a README line and a `known_issue_*` test |
| Dead letters as uncertain writes (T26) | The swarm | The defect that it hid is gone with [receipts](../pop-receipts.md), and each dead letter needs its own undelivered pop |
| Any error for the large transaction (T27) | `test_memory.py` | That transaction is refused by design with 256 MiB. No test measures the memory of an executed one |
| Timeouts of libraries (T28), the refusal of `DBSIZE` (T34) | `tests/clients`, `test_stock_clients.py` | Both match the manual. `known_issue_server_refuses_dbsize` keeps the second visible |
| The wait for agreed clocks (T30) | The swarm | The README lists the 60 s, and `known_issue_step_of_all_clocks_refuses_short_ttls_for_over_10_s` shows it |
| 115% of `--memory`, and no bound on an upgrade's longest request (T36) | `test_memory.py`, `test_upgrade.py` | The first separates 533 MiB from 225, and a second test of mass deletion allows 100%. The second would assert a speed |

T29, T31 to T33, T35 and T37 were not reviewed again, and are unchanged.

## Older scripts that stop before their check

| Script | Test that covers it |
|---|---|
| `long_key_exhausts_memory_of_all_replicas`, `long_key_multiplies_checkpoint_memory` | `the_elements_of_one_key_reach_the_engine_in_small_parts`, `a_long_name_counts_towards_the_size_of_its_elements`, `test_collection_with_a_long_name_stays_within_the_limit` |
| `removed_manager_and_old_disk_lose_committed_change` | `manager_that_starts_during_its_removal_vouches_for_no_old_disk` |
| `manager_removal_fails_after_lost_reply` | `removal_succeeds_only_with_a_majority_of_the_former_voters_and_can_be_repeated` |
| `script_compilation_stalls_event_loop` | `source_whose_compilation_is_quadratic_is_refused` |
| `log_replica_drops_committed_entries` | `former_backup_stores_its_committed_entries_before_it_becomes_a_log_replica` |
| `stock_client_flushall_misses_partitions` | `test_count_and_flush_after_a_reconnect_with_a_slot_map_that_lacks_a_server` |
| `glide_scan_misses_keys_after_failover` | `client_that_drops_an_unscanned_server_misses_no_key_at_the_first_failover`, since each server's scan now covers the cluster. No test scans with GLIDE itself |
| `native_client_error_hides_script_writes` | `errors_of_scripts_are_neither_retried_nor_reported_as_refusals` |
| `transaction_on_new_key_blocks_event_loop` | `reads_of_a_key_that_the_transaction_has_created_count_as_work` |
| `full_target_list_excludes_needed_log_replica` | New: `working_holder_replaces_an_absent_target_while_a_log_replica_is_the_primary`. It fails without that rule of the planner |
| `confirmation_delay_grows_with_stores` | New: `interval_grows_with_the_recent_requesters_and_not_with_the_stores` |
