# A subdirectory blocked the repair of a damaged store

- **Found by** a tester (a model), with `engine/lost+found`.
- **Cause:** emptying the store called `remove_file` on every entry, so every start failed.
- **Fix:** directories are skipped, and an error names its path.
- **Test:** `damaged_store_is_rebuilt_from_the_other_members` now has that directory. **Cost:** none.
