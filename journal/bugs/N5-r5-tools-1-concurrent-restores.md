# Concurrent restores duplicated list items

- **Found by** a fixer (a model) from reading, and reproduced by a reviewer (a model) on real processes.
- **Symptom:** two simultaneous runs of `admin restore` both exited 0, and 200 of 200 lists had a wrong length.
- **Cause:** both counted the keys before either wrote, and `RPUSH` is not idempotent.
- **Fix:** a restore creates the key `rushkv:restore-in-progress` with `SET NX` before its last count, and deletes it after its last write, or if that count finds another key.
- **Test:** `restore_refuses_a_cluster_that_gets_a_key_or_another_restore_while_it_checks_the_files`, in which FIFOs fix the order of three restores.
- **Cost:** two writes. A key of that name in a backup is not restored. An interrupted restore leaves the key, which the documented `FLUSHALL` deletes.
- **Review** (a model): no existing test changed, and the new one passed 20 of 20 runs. In 140 pairs of concurrent restores, with a pause of the lock key's primary at a random time, exactly one succeeded and the lock key was deleted.
