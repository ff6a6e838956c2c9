# An import failed at its cut-over because the named replica had stopped

- **Found by** a tester (a model), in 2 of 2 runs.
- **Cause:** every check of the topology asked the node of `--source`. The periodic one ignored its errors, so the failure came only inside the application's downtime.
- **Fix:** after the first discovery, the checks ask a primary, which the import needs anyway.
- **Test:** `import_outlives_the_named_node_if_it_has_no_slots`, which failed without the fix.
- **Cost:** none.
- **Review** by another model: this fix caused [N3-r-tools-1](N3-r-tools-1-import-trusts-one-primary.md), whose fix replaces it.
