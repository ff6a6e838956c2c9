# N3-t-core-2: a long read waited for a commit

**Found by** a tester (a model), on real processes. With both backups frozen, `HKEYS` of 20,000 fields got `TRYAGAIN` after an `HSET` of that hash, or a large write of any key.

**Cause.** A job always read pending writes. It could not start behind a write without overlays, and its reply waited for the writes that it had read.

**Fix.** In those two cases a plain read runs against the committed state. The commit of any pending write cancels the job before a checkpoint can change what it loads, and
invalidates a finished result. The reply is thus what a short read would return. A read that finds a key expired still follows the pending writes.

**Tests:** `long_read_needs_no_commit`, `commit_invalidates_a_long_read_that_ignores_pending_writes` and `store_matches_the_model`.

**Cost.** A long read of a key whose write is still pending when the job ends runs twice. Behind a pending long write, it starts after 1 s.

**Review** by another model. The extended oracle of `store_matches_the_model` is as strict: it accepts the committed result only for a plain read, and only until a later write commits.
It fails if a commit does not invalidate the result, or if the job returns pending data. No store test of long reads failed without the cancellation, or if `Call::sees_pending` was ignored.
`commit_cancels_the_loads_of_a_long_read_that_ignores_pending_writes` and `long_read_with_sees_pending_returns_the_pending_write` now do.
On real processes with frozen backups and killed primaries, none of 4,152 long reads was stale, torn, uncommitted or out of pipeline order.

## A read that lacked memory still waited

**Found by** a reviewer (a model), from reading. A committed read that was denied memory fell back to its uncommitted result, and the queue for the overdraft skipped partitions with a pending exclusive write.

**Fix.** Such a read queues for the overdraft, gets it whenever its partition is open, and keeps it for its second run.

**Test:** `long_read_that_lacks_memory_needs_no_commit`. **Cost:** under memory pressure, a read of a pending write can run four times.
