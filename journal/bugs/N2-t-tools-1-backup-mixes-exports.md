# A backup exited with 0 without 4% of the keys

- **Found by** a tester (a model), who killed a server during `admin backup --max-rate`.
- **Cause:** since the fix of O3, a failed `TOUCH` made the next `READ` go to any server. Export ids depended only on the incarnation and a counter, so that server answered with another partition's chunk.
- **Fix:** `READ` and `TOUCH` go only to the server that opened the export, and a failure restarts the partition. Ids also depend on the store id, in case another store takes the address.
- **Test:** `export_is_not_read_from_another_server_after_a_failure`. **Cost:** none.
