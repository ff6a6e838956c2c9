# N3-t-tools-10: one lost table cost every last copy on its server (mostly fixed)

**Found by** a tester (a model), who followed "It holds the last copy" of the manual with a truncated table.

**Cause.** RocksDB does not open without the table, so the server returned to its quarantine. The only way out discarded all its partitions.

**Fix.** Renaming `log/damaged` to `log/salvage` reduces the store to the replicas that are provably complete: no lost table overlaps their keys, and a newer table has their catalog record.
All other keys are deleted, because the removal of a table uncovers older values. The store then counts as one with a damaged log, so it is no witness, and `admin recover` lists
each partition's versions before the operator accepts them. The work is done in a copy of hard links, which one rename of `CURRENT` commits.

**Rejected.**

- Salvaging whenever `log/damaged` is deleted. An operator who has put back one of two missing files would lose the data of the other.
- Serving until a read meets the lost table. The first repair reads it, and stops the server again.

**Test.** `last_copy_without_a_table_keeps_exactly_its_complete_partitions` removes or truncates each of about 14 tables in turn, compares the kept replicas byte for byte, and then follows the manual
on real processes. Twelve tables left 23 to 32 of 32 replicas.

**Cost.** A replica is discarded whole, even if only the key range of the table overlaps it. The file system needs hard links.

**Open.** The catalog is in the first shard. Without its latest table, neither the start of the log nor the version of any replica is known, and the salvage changes nothing
(`known_issue_salvage_needs_the_table_with_the_latest_catalog`). An older table of the catalog costs the replicas that have had no checkpoint since: 12 to 32 in that test.
A store below about 4 MB has one shard, so most of its tables are of these kinds. The tester's store of 1 MB now opens, but the partition that the script reads is discarded. A fix needs a second copy of the catalog.

**Review** by a second model. A server was killed before each of the 193 syncs, links, renames and deletions of a start with a salvage. It always kept exactly the expected partitions, and all of them
if the table was put back before the commit. A power loss was not injected.
