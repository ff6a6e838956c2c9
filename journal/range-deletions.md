# Deleting many small hashes exceeded the memory limit

**Problem.** Three servers with `--memory 512MiB` held 2.5 million hashes of 8 fields. Deleting 90% of them raised the resident size to 1,054, 1,076 and
792 MiB (measured, one run of 0.3.0; a tester, a model, saw the same and stalls of up to 22 s with `EXPIRE`).

**Cause.** A checkpoint had a fixed 8 MiB for the point deletions of cleared collections ([why](bugs/H1-tombstones-on-full-disks.md)). Each further collection became a range
deletion, however small. RocksDB and the table reader keep each in memory until a compaction drops it: about 280 bytes, inferred from the totals.

| Option | Result |
|---|---|
| Limit the number of range deletions per checkpoint, and use point deletions beyond | Not built. On a nearly full disk no checkpoint might fit, which was the earlier bug |
| Always use point deletions below some size | Not built, for the same reason: a checkpoint can clear a million collections |
| Charge deletions to the write limit | Not built. Replication does not parse payloads, and a slower client still leaves as many ranges in the tables |
| **Let the budget follow the free space** (a sixteenth of it), since it exists only to protect the disk | Peaks of 468, 472 and 472 MiB, which the load itself had reached. With `EXPIRE`: 474, 479 and 471 MiB, and the slowest small write took 0.1 s. One run each |

A range deletion now stands for over 512 elements or 1 MiB of keys. A start uses the same rule for the free space beyond 1 GiB; it used to have no budget at all.

**Test.** `test_deletion_of_many_small_hashes_adds_little_memory`: 533 MiB of 256 with 0.3.0, and 221 to 225 now. A first version with names of 20 bytes
reached only 274 MiB with 0.3.0, and passed.

**Remaining.** A full disk got only range deletions at first; see [that fix](bugs/0.5.0-deletions-on-a-full-disk-exceed-memory.md).
