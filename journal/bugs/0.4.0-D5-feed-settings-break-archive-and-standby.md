# `admin changes` removes the log that the archive or a standby needs

- **Found by** a tester (a model). A retention of 10 s was accepted under an archive interval of 60 s, and left 3 to 7 s restorable. `changes disable` stranded 3 to 6 of 8 copies.
- **Cause:** each command checked only its own settings, and the managers know nothing of a standby.
- **Fix:** one function checks the whole policy. Before `disable`, the tool reads the control record of each partition, and refuses without `--strand-standby`.
- **Tests:** `enable_keeps_omitted_settings_and_files_are_private`, `feed_and_archive_of_a_standby_have_each_write_of_a_copied_batch`.
