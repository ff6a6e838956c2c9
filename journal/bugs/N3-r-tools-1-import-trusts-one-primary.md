# An import trusted the view of one primary

- **Found by** a reviewer (a model) of the fix of [N3-t-tools-9](N3-t-tools-9-import-needs-the-named-node.md), on real processes. The build before that fix passed both cases.
- **Symptoms:** with `--ignore-unreachable-replicas`, the import exited 0 with old data after the failover of the isolated first primary. If two nodes reported
  different addresses of a primary, a correct import failed at the end of its cut-over.
- **Cause:** the checks asked only the first primary, and compared its addresses with those from the named node.
- **Fix:** primaries are compared by node id. At the start and at the end, every primary must report the same owners of all slots. The periodic check asks the named node again, and ignores it after 2 s of silence.
- **Tests:** `import_fails_after_a_failover_that_only_another_primary_reports` and `import_accepts_nodes_that_report_different_addresses_of_a_primary`. Both failed without the fix.
- **Cost:** an import does not start while the primaries disagree. Without the named node, a resharding is reported only at the cut-over.
