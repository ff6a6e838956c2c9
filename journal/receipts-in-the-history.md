# Two false alarms of the history check with receipts

The swarm reported four of 28,000 seeds as not linearizable although the cluster had answered correctly.

| Seeds | What the cluster did | Why the check failed | Correction |
|---|---|---|---|
| 700 | A release restored the deadline of a key, 804 ms after its `PEXPIRE`, and `PTTL` showed the correct rest | The history had an uncertain `PEXPIRE key 1`. That explains any later expiry, but no `PTTL` above the tolerance | The write has a range, from 1 ms to the longest TTL of the workload |
| 17594, 20060, 27847 | The primary of a forced recovery wrote a dead letter before the cluster was healthy | The history is rolled back once the cluster is healthy, and that marked the dead letter as lost | The rollback leaves the operations alone that began after the recovery |

The plans are `returned_items_restore_a_long_ttl.json` and `dead_letter_follows_a_forced_recovery*.json`.
