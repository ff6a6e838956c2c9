# Outdated managers led a restarted cluster

- **Found by** a tester (a model), in random runs of the operator's procedures.
- **Symptom:** all nodes stop, and the managers start from earlier copies of their directories. The servers aborted with `epoch 2 follows entry`, and the rebuild was refused because a manager led.
  If the replicas had moved and two former members started too, 1 of 3 runs was `healthy` with the old value of all 200 keys.
- **Cause:** managers learned that they are outdated only from the revision of a server's map, which no server stores.
- **Fix:** an unregistered server compares each map with its logs. An entry or a recovery of a later epoch proves that a later revision was committed. The server ignores that map, and raises the
  `min_revision` of its heartbeats, which already stops a stale leader and permits the rebuild. The statement is also true of a delayed frame or a deposed leader, so it cannot stop the current one.
- **Test:** `managers_whose_disks_are_older_than_the_logs_of_restarted_servers_do_not_act`. The tester's script passes 12 of 12 runs in its four variants.
- **Cost:** one server with a later disk stops managers that were rolled back on purpose, until they are rebuilt.
- **Open:** the proof is missing while the servers with later logs are down, and where only backups have changed, since entries carry the primary's epoch
  (`known_issue_outdated_managers_act_while_the_later_logs_are_down`). If only old disks run, nothing distinguishes them from the cluster at that earlier time.
  Storing the map's revision on every server would narrow the rest. That changes the catalog and was not attempted.
