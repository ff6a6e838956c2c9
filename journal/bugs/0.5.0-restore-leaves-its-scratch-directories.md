# An interrupted restore left its rebuilt keys in `--scratch-dir`

- **Found by** a model tester, with Ctrl-C.
- **Cause:** only a destructor deleted them.
- **Fix:** a thread deletes the directories of its process at SIGINT and SIGTERM. Those of a killed process remain.
- **Test:** `terminated_restore_deletes_its_rebuilt_keys`.
