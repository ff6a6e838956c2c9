# A forced recovery joined a log replica to a copy of an abandoned history

- **Found by** a tester (a model) on real processes.
- **Symptom:** a second `admin recover --accept-data-loss` reported success, and the partition stayed down at every repetition.
- **Cause:** the manager compared only the copy's last entry with the start of the log. The copy had committed entries that the first recovery had abandoned, so its server rightly refused to join.
- **Fix:** a new trailing field of the heartbeat describes each reported log from its base, or from its last committed entry, by the last entry of each epoch. Two logs join only if those
  parts share an entry, which is the server's own condition. Otherwise the plan uses the copy alone, and announces that loss.
- **Test:** `forced_recovery_joins_no_copy_of_an_abandoned_history`.
- **Cost:** one or two more entry ids per reported position. A verified full member reports none.
- **Review** by a second model, from the code. `handle_position` probes the later of the log's base and the copy's last committed entry, and `adopt_history` requires that entry.
  `has_common_entry` compares the same entry, so it rejects no copy that could join. On real processes, two valid joins lost no key.
