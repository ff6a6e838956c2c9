# The sweep damaged hashes with expiring fields, and then aborted every server

**Found by** a tester (a model), with plain use of `HSETEX` and `HPERSIST` beside frequent checkpoints.

**How it showed.** A field was deleted after an acknowledged `HPERSIST`, expired fields stayed readable, and some hashes refused every command.
Once a stored count was too low, each primary aborted in its sweep, also after restarts.

**Cause.** The sweep read a header from a snapshot, and the index of deadlines without one. It assumed that such a read can only be newer, but the
engine refreshes its own table set after the ingestion. So it purged fields of an older index under a current header.

**Fix.** `rushkv-store/src/sweep.rs` has one function that reads elements, and it uses the snapshot of the headers. The other reads without a snapshot
are loads, which the pins of the cache cover, checkpoints, and the pages of a standby, over which the log is replayed.

The damage leaves the members and their deadline elements right, so `hash_repair.rs` derives the counts and the index from them. It uses the existing
mutations, and so needs no finalization. A repair starts when:

- A purge or a write finds that the elements contradict the header. No count is subtracted unchecked.
- The first pass of the sweep after a promotion finds a difference. It reads each hash with deadlines whole, and repeats that until a pass is clean.
  If the hash has been written since, the sweep sets its earliest deadline to 0, which makes the next command repair it.
- Any pass sees deadline elements under a header without deadlines. Writes have ignored those, so they may belong to overwritten values. They
  are dropped, and the fields stay.

An export accepts the wrong count of such a hash, which made a backup fail.

**Tests.** `rushkv-store/src/tests/damaged_hashes.rs` runs the sweep on an engine whose other reads lag, and damages over 300 random hashes with the
purge of 0.4.0. With real processes, 0.4.0 ran until its servers had aborted 19 times. This build then opened the same directories without an exit, a
backup succeeded, and all 788 hashes were consistent (measured, one run).

**Wrong guess.** Comparing a purge with the header seemed enough. The random test found a purge that removed the last counted deadline while earlier
ones remained, so that transition now counts the deadline elements.

**Incomplete first fix.** A reviewing tester (a model) found that a header without deadlines was never audited in a partition without expiring keys. `HDEL` took
its count to 0, which hid the other fields, and a later set of that name failed the backup. `RENAME` and `COPY` dropped the uncounted fields too. Now:

- A command that empties, copies or lists a hash reads one element more than the header counts, and repairs the hash if there is one.
- The audit runs in every partition that has keys, and counts only once the engine has the writes of the former primary.

The tests are `a_deletion_from_a_damaged_hash_keeps_the_other_fields_and_leaves_no_element` and `a_damaged_hash_is_read_and_renamed_whole`.

**Cost.** After each promotion, one pass of the sweep also in a partition without expiring keys, or two if it starts at a random key. The first pass scans each hash with
deadlines. A purge looks up the deadlines of up to 256 fields. The first or last deadline of a hash, and the deletion of its last field, cost a short scan.

**Limits.** Deleted fields do not return. If a header has lost all its deadlines, those fields no longer expire, and `HLEN` is too low until the repair. Both have
`known_issue_*` tests. Elements whose header 0.4.0 itself has deleted have [their own entry](0.4.0-D1-fields-without-a-header.md).
