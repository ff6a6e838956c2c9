# `archive enable --interval` resets the retention

- **Found by** a tester (a model). A retention of 30 days became 7, without any output. `changes enable` had the same code.
- **Cause:** omitted options had constant defaults.
- **Fix:** an omitted option keeps its current value, and the command prints the resulting policy.
- **Test:** `enable_keeps_omitted_settings_and_files_are_private`.
- **Remains:** `disable` forgets the settings, so a later `enable` starts from the defaults.
