# Every local account can read data files

- **Found by** a tester (a model). Under umask 022, data directories, backups, archives and the temporary engines of a restore had modes 0755 and 0644.
- **Cause:** only three places set a mode, and RocksDB and `object_store` offer none.
- **Fix:** the executable sets umask 077 before anything else.
- **Test:** `enable_keeps_omitted_settings_and_files_are_private`.
- **Cost:** all servers that share an archive directory need one account. Existing files keep their modes.
