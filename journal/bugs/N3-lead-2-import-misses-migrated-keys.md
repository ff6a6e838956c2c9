# An import missed keys that moved to a new primary

- **Found by** a model from reading the code, and by a tester (a model) as N3-t-tools-1.
- **Symptom:** while the first slot of a new Redis Cluster node was migrating, the import omitted the moved keys, printed `imported and verified`, and exited 0.
- **Cause:** `CLUSTER SLOTS` omits a primary without slots, so nothing followed it. `MIGRATE` appears in the owner's stream as a deletion.
- **Fix:** at the start and after the final verification, each primary's own `CLUSTER NODES` must show no open slot, and its own `CLUSTER SLOTS` the same ranges.
  The order matters: a migration that ends between the two requests shows in the second.
- **Rejected:** the same check in the poll every 5 s. A frozen primary would block that poll for 60 s.
- **Test:** `import_fails_while_keys_move_to_a_primary_without_slots`, which failed without the fix.
- **Cost:** the source's user needs `CLUSTER NODES`, and an abandoned migration must be closed before an import.
