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

**Cost.** One more scan per hash with deadlines in the first pass. A purge looks up the deadlines of up to 256 fields, and the first or last deadline of a
hash costs a short scan.

**Limits.** Deleted fields do not return. A header that lost all its deadlines is repaired only in a partition that has some expiring key, and
between two checkpoints without a write to it, or else by the next command that sets a deadline. Until then, `HLEN` and `HGETALL` can omit fields.
If deletions take such a count to 0, the omitted fields remain in the engine without a header, and reappear in a later hash of that name.
