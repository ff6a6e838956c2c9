# N4-r-store-3: the tests of the salvage failed at random

**Found by** a reviewer (a model): one of eight runs on two cores could not reopen an engine, with `operation would block`.

**Cause**, inferred from the code. These tests open engines and start processes in parallel threads. A child inherits the `flock` of an engine's directory until its `exec`. A server starts no process.

**First fix.** The tests of that file ran one at a time. That left the same race in `tests/damaged_table.rs`, and for the lock of a data directory in `tests/deployment.rs`.

**Fix**, by a second model. `LockedFile` unlocks explicitly when it is dropped, which also covers the duplicates of its descriptor. Both locks use it.
The tests of the salvage run in parallel again, with their original workload and assertions. They passed 20 of 20 runs, two at a time on three cores.

**Test.** `duplicated_descriptor_does_not_keep_the_lock` fails with `WouldBlock` without the unlock.

**Review** by a third model: accepted. Both locks have the same owners as before, and the engine still closes its database before it unlocks. The tests lost only their mutex.
