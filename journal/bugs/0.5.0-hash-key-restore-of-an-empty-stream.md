# A restore by `--hash-key` of an empty stream failed, and deleted the key `CREATE`

- **Found by** the developers (models), in the output of the first run of `tests/audit/interruption_audit.py`: a restore listed `CREATE` and `DESTROY` among its first keys. The audit's comparison did not notice it, since that restore selected all keys.
- **Showed** on b576da35: with a stream without entries or groups in the hash key, the restore failed with `CROSSSLOT` at each repetition. It had then deleted an unrelated key named `CREATE`, and had restored the hash key in part.
- **Cause:** the restore took the first argument of each command for its key. An empty stream is restored by `XGROUP CREATE key`. That only misnamed a key in the summary, until [another fix](0.5.0-hash-key-restore-merges-a-created-key.md) deleted each such key. No release has that deletion.
- **Fix:** the command table gives the key (`find_key`). The two other uses of the first argument only estimate a size, or follow `XADD` and `XSETID`.
- **Test:** `restore_of_a_hash_key_with_an_empty_stream_changes_no_other_key`.
