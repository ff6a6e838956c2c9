# A backup of an inconsistent collection stopped its servers

- **Found by** a tester (a model), on the data that [the duplicate boundary](L1-duplicate-shard-boundary.md) left.
- **Cause:** every error of an export failed the store, and the tool retried at the next member, which had the same data.
- **Fix:** invalid data in intact tables fails only the export, with an error that names the key.
- **Test:** `backup_names_an_inconsistent_collection_and_stops_no_server`, which deletes a field from three stopped stores. **Cost:** none.
