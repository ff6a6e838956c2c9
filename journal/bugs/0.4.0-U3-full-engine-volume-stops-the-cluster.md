# A full `engine/` volume stopped the cluster without a warning

- **Found by** a tester (a model). No write got `OOM`, all servers became unfit, and `DEL` timed out.
- **Cause:** only the file system of the data directory was measured.
- **Fix:** the free space is the smaller of that and the free space of `engine/`, to which `RESERVE` adds nothing.
- **Rejected:** the same for `log/`. Its volume may rightly be smaller than the working space, and would count as full for ever.
- **Test:** `full_volume_of_the_tables_makes_the_disk_full`.
- **Open:** a separate `engine/` has no reserve against other programs. The volume of the log has [its own file](0.4.0-U3-log-outgrows-its-space.md).
