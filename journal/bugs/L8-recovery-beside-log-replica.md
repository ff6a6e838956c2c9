# L8: a recovery discarded writes that running servers held

**Found by** two testers (models), on real processes. The third part was known, and had been left as it was.

| Symptom | Cause | Fix | Test in `log_replicas.rs` |
|---|---|---|---|
| The status called a forced recovery safe, and it erased the partition | The status ranked logs by `last_entry`, the command by the data in the engine | The status describes the result of `plan_data_loss` | `status_names_the_loss_of_a_log_that_no_full_copy_reaches` |
| A full copy and a restarted log replica held every write, and the log was discarded | A forced recovery always made its primary a full replica | Heartbeats carry the start of each log replica's log. If a running full copy reaches it, the log replica is appointed as such, and hands over as after a failover | `forced_recovery_joins_a_log_replica_and_a_full_copy` |
| After a rebuild without the primary, a running log replica could only be discarded | The rebuild made it unverified, and it had no second witness | The configuration is kept if its primary is gone, and all backups still run and have the latest log | `rebuild_without_the_primary_keeps_its_running_log_replica` |
| A former backup that became a log replica lost its committed entries | `start_log` restarted the log at the applied entry | It waits for a checkpoint of those entries | `former_backup_stores_its_committed_entries_before_it_becomes_a_log_replica` |

The planner also makes the connecting full copy a target of a log replica that is the primary, even if it is no recorded former member
or the list of targets is full. That ends the outage of a full target list, which belongs to H10.

**A design that was rejected.** The proposal was to appoint the log replica without a new `recovery_epoch`. If its disk is old, which is
the risk that the operator accepts, the former primary could return with committed entries that contradict the new history, and nothing
would mark them as abandoned. So the epoch changes, and the full copy adopts the new history only if an entry of the primary is in its own
log at or after its commit point. An entry id identifies the whole prefix.

The `Adopt` record discards a log replica's log at replay. To keep the stored format, the appointed log replica stores its epoch with the
next checkpoint, which it requests at once. A crash before that leaves it obsolete, and the operator repeats the command.

**Costs.** A former backup becomes a log replica one checkpoint later. The managers' state has format 3, for the new command.

**Not combined.** A forced recovery joins one log and one full copy: not a chain of two logs, and not the outdated data under a log
replica. `start_log` still drops the entries that the store does not know to be committed, which is at most the last writes that it
received. In each case the status and the preview name the loss.
