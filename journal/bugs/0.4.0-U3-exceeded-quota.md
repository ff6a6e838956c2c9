# A server stayed unfit after an exceeded disk quota

- **Found by** a tester (a model). After one compaction had failed with `EDQUOT`, checkpoints failed for ever, although the quota was lifted.
- **Cause:** RocksDB recovers only from `ENOSPC`. Any other error of a write is fatal, and is repeated by every later call. Its text made the server retry.
- **Fix:** a listener clears the error if it names a table that a compaction was writing, which has changed nothing. Any other exceeded quota, such as that of the `MANIFEST`,
  fails the store, so the server exits and its restart recovers.
- **Not done:** measuring the quota. The server gets no warning, and refuses no write before it.
- **Test:** `writes_resume_or_fail_the_store_after_a_compaction_has_exceeded_the_quota`.
