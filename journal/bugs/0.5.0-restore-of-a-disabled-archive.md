# A restore without `--time` took the end of a disabled archive for current

- **Found by** a model tester, in the code. After `archive disable`, the restore exited 0 and undid all later writes. That end can also lie within an earlier restore.
- **Cause:** the wait for the latest writes was skipped without a policy.
- **Fix:** it is refused like an archive that is behind.
- **Test:** `restore_into_its_source_needs_a_time_while_the_archive_is_disabled`.
- **Cost:** such a restore needs `--time`.
