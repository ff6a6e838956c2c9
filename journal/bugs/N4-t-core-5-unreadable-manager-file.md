# N4-t-core-5: a manager with an unreadable file exited at every start

**Found by** a tester, which is a model.

**Symptom.** With `EIO` on a read of `manager-state` or of a log segment, the manager exited with "a table is damaged" instead of rejoining.

**Cause.** `DurableLog::open` propagated `DamagedTable`, which only servers handled.

**Fix.** The manager renames the state file and each unreadable file to `*.damaged`, and starts empty with a new id, as after a bad checksum. The tester's script passes for both kinds of file.
A sole manager still exits: no other manager has its state, and the error may be transient.

**Tests.** `manager_with_an_unreadable_file_rejoins`, which failed without the fix, and `sole_manager_with_an_unreadable_file_does_not_start`.

**Review** by another model. A single transient read error also discarded the state, which [a further fix](N4-r-last-1-transient-read-error-of-managers.md) prevents.
Three emptied managers formed no new cluster, and their rebuild lost no write under load. No existing test was changed.
