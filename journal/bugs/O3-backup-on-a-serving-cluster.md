# O3: a backup or a verification failed on a serving cluster

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--max-rate 64KiB` restarted partitions for ever | The pause between two reads exceeded the export's idle timeout | `RKV.EXPORT TOUCH` every 5 s of a pause. Less parallelism is not enough: one value of 8 MiB takes 128 s at that rate | `rate_limit_may_pause_an_export_beyond_its_idle_timeout` |
| A backup failed beside an isolated server | Each retry returned to the first server that accepts connections | `find_reachable_server` starts at the next address each time. `admin verify` also uses it after a refusal | `backs_up_and_verifies_through_an_isolated_server` |
| `admin verify` took 135 s to report an outage | The time until a refusal extended the deadline. Fixing that alone changed nothing: the primary also waited 120 s for an entry that could not commit | Only a request that timed out extends it, and the primary gives the entry 10 s | `time_until_a_refusal_counts_toward_the_retry_timeout`, `comparison_ends_if_its_entry_cannot_commit` |

The mock server of `comparison_may_outlast_the_retry_timeout` is now shared with the new test; its times and its assertion are unchanged. **Cost:** the first test takes 67 s.
