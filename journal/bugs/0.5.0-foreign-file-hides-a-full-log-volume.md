# Another file in `log/` hid its full volume

- **Found by** a tester (a model), in [the fix for that volume](0.4.0-U3-log-outgrows-its-space.md). No write got `OOM`, two servers became unfit, and no partition served.
- **Cause:** every file in the directory counted as space that the log can reuse.
- **Fix:** only segments count.
- **Test:** `other_files_do_not_count_as_space_of_the_log`.
