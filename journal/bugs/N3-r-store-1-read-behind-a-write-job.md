# N3-r-store-1: a read behind the job of a write waited for its commit

**Found by** a reviewer (a model), on real processes. Both backups froze during a long script that writes. A `GET` of another key that arrived before the script ended got `TRYAGAIN` after 4 s.

**Cause.** Reads and writes that found the partition closed shared one list, which was woken only when the partition was writable.

**Fix.** Reads of committed state have their own list, which is woken whenever the partition opens. This replaces the special case at the end of a committed read.
The script failed 8 of 8 runs before, and none of 8 after.

**Test:** `read_behind_the_job_of_a_write_needs_no_commit`.

**Cost:** none measured. A read still waits for the job itself, and is refused if that takes 4 s.

**Review** by a second model, from reading: no mistake found. Each return of the cache ends in `unblock_requests`, and reads with `sees_pending` still wait with the writes.
