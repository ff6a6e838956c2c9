# One damaged progress object fails every restore

- **Found by** a tester (a model), who truncated it.
- **Cause:** the readers required all of them, although each only dates idle logs.
- **Fix:** they skip it with a warning, so fewer times are restorable.
- **Test:** `damaged_progress_object_is_skipped`.
