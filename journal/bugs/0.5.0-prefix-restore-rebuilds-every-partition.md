# A restore of two keys by `--prefix` took 189 s

- **Found by** a model tester.
- **Cause:** each partition got a temporary engine and a second pass over its objects, also without a selected key.
- **Fix:** the check of the objects notes whether they have one, and other partitions are not rebuilt.
- **Test:** `restore_of_a_prefix_rebuilds_only_the_partitions_with_a_selected_key`.
- **Remains:** a prefix without a hash tag can be in any slot, so all objects are read once, and all keys of the target are scanned twice. The manual says so.
