# Rebuilding the managers' state from the servers

**Problem.** Three of four scripted replacements erased every manager's directory. All data was intact, and no command could bring the
cluster back. The old `recover --managers` needed a survivor, and if that survivor was behind, every server had to restart.

## Which servers must answer

The design asked for the members of the newest configuration found. That is enough only while those members keep running. Servers hold the
map in memory, so a restarted member has forgotten the next configuration, whose members may be cut off and serving.

| Option | Outcome |
|---|---|
| Servers store the map before they act on it | Rejected. It adds a sync to every failover, and existing data has no map |
| Servers store the map lazily | Rejected. A stored map can be outdated, so it proves no more than none |
| Every server answers or is declared gone | Chosen. If no running server has the latest map, the operator states the number of servers |

The partition count is asked for rather than inferred. If the last partitions have no replica left, the inferred count would assign every
key to another partition.

## Running servers

| Option | Outcome |
|---|---|
| New incarnations for all, as the old command did | Rejected. It restarts 300 servers because five managers failed |
| Keep every configuration of the newest map | Unsafe. A primary evicts a backup, only it hears the answer, it commits and restarts. The evicted backup then takes over |
| Keep a configuration unless an ended process can have superseded it | Chosen. The scripts `backup_whose_eviction_only_a_restarted_primary_knew_does_not_take_over` and `primary_that_missed_its_replacement_does_not_return` cover its two tests |

The other partitions get their latest logs as unverified members. Appointing a primary directly would have repeated the rules for
witnesses, commit floors, leases after a restart and the operator's override.

The first version made every log a witness that reached the highest commit point that any replica reported. The simulator's durability
check refused it: commit points lag, so a backup that was evicted at the last entry counted. Now the two latest logs are witnesses, and a
third only if it equals the latest.

Both tests read the logs of the servers that answer. Two gone servers may have formed a configuration that left no trace elsewhere, so two
need `--accept-data-loss`. The first version asked for it only for partitions that were not kept, which missed two gone backups of a
primary that had been cut off.

## Fencing the former managers

A delayed map of the former managers could reach a server between its report and the rebuilt map. Each server therefore promises, as in the
first phase of Paxos, to accept no lower revision.

- **Two rounds.** With one, a refused rebuild would leave promises behind, and the operator who then finds the old disks could not use them.
- **A durable promise.** Otherwise former managers that start again would recover partitions with restarted servers, from an old map. The
  promise also guarantees that a second rebuild reuses no epoch. It is the name of an empty file, so no stored format changes.
- **The floor is a multiple of 2^30, not random.** With a random floor, a server that was declared gone after an aborted attempt could return
  with a higher promise, and stop the new managers. A floor from the wall clock would cost 8 bytes for the epoch of every log entry.

## Found on the way

- With three stale managers that had a leader, the leader forwarded the request to the follower with the most recent log. That follower saw
  a leader and dropped it. Any manager that is behind the servers now accepts it.
- After all managers had moved one by one, running servers knew only the last leader. Heartbeat replies now list the group.
- With 100 servers and 16,384 partitions, the manager received 126 maps of about 1 MB. It now asks for revisions first, and fetches one map.
- With 200 servers, those at the end of the queue for the rebuilt map looked unfit, and the planner's moves kept the map changing. It now
  waits for the distribution, as it does after the initial placement. With 100 servers the test passed without that.

1,500 seeds of `rebuild_amid_random_faults_loses_no_write` pass: crashes, freezes and cuts before, during and after the rebuild, under load.
