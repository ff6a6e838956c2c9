# No stock client could connect without managers and with two dead servers

- **Found by** a tester (a model), who killed two of three managers and two of five servers. 26 partitions had all their members, but every server refused `CLUSTER SLOTS`. The fix of H8 had caused it, and had listed it as a cost.
- **Cause:** one partition with silent backups made a server isolated.
- **Fix:** a server that leads a partition without a silent backup is not isolated. Idle backups are not probed, so the first suspicion starts probes to all of them.
- **Tests:** `primary_of_a_working_partition_serves_its_slot_map_without_managers`, `isolated_primary_probes_its_idle_backups_...`.
- **Cost:** a server with idle partitions refuses its map up to 1 s later. Servers that are cut off together with a whole partition keep serving their old map, so node-redis can stay with them (from reading; not run).
- **Wrong guess:** that servers probe each other whenever they hear no manager.
