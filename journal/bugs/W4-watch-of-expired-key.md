# `EXEC` aborted although no watched key had changed

- **Found by** a tester (a model).
- **Symptom:** `WATCH` of an expired key, or a second `WATCH` of a key that was deleted after the first, made `EXEC` answer null.
- **Cause:** one version of the partition, from before the first `WATCH`, stood for all absent keys. The deletion of an expired key, by the
  `WATCH` itself or by the sweep, came after it.
- **Fix:** `WATCH` reads `RKV.VERSION key WATCH`. That deletes an expired key at once, and for an absent key returns the version of its last
  deletion with the highest bit set, so each watch carries its own bound in the existing encoding. Taking the partition's version after the
  read would be simpler, but misses a key that is set with a TTL just before that, and expires before `EXEC`.
- **Tests:** `watch_of_an_expired_or_deleted_key_detects_only_later_changes`, `watch_ignores_an_earlier_expiry_or_deletion`,
  `watch_ignores_a_deletion_earlier_in_its_pipeline`.
- **Cost:** a `WATCH` of an expired key always logs its deletion. A new proxy needs new servers for `WATCH`.
