# L17: two damaged last batches outvoted an intact log

**Found by** the project's own records, and shown on real processes by a tester (a model).

**Symptom.** All servers were killed right after an acknowledgement, and one bit of that write was flipped in two logs. Those two started,
the third followed 4 s later, and the write was lost in a `healthy` cluster.

**Cause.** Only a later batch proves that an invalid one had been synced. Replay took the last batch for a torn write and said nothing, so
both logs counted as undamaged, and the manager waited only 0.5 s for the third.

**Fix.** Replay reports an invalid batch at the end of the log, also if the damage is in its header. The file `dropped-tail` keeps that
fact across restarts, until no configuration lists an earlier incarnation, and heartbeats carry it. If every undamaged witness has it, the
recovery waits until the remaining member answers or is removed.

**Test.** `two_logs_with_a_damaged_last_batch_wait_for_the_third`.

**Cost.** A torn write looks the same. After a power loss that tears the last write on two members, their partitions now wait for the third
member or the operator. The simulator's rule for what must serve within 10 s has the same exception. A crash of the process tears nothing.

## Two old disks have no fix

Take two runs. In the first, the members A, B and C acknowledge a write, all stop before the commit floor is reported, A and B return with
images from just before the write, and C stays down. In the second, the write is never sent, all lose power at the time of the images, and A
and B return. Every running node, managers included, has the same state in both runs, so any rule acts alike in both. If it serves in the
second, which the promise to survive a power loss and one dead server demands, it loses the write in the first.

The runs differ only if something outside A and B records each write before its acknowledgement and is available afterwards. That is
a further replica, and the same argument then applies to it. Waiting for C in every case would stop a partition after each power loss that
leaves one server dead, and would still fail with three old disks. A last sector that reverts whole is an old disk in this sense.

One damaged last batch together with one old disk also remains. It could be covered by waiting whenever *either* witness has dropped a batch,
but then a single torn write would stop the recovery. That was not built.
