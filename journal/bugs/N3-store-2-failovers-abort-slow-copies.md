# N3-store-2: failovers aborted the copies on saturated links

**Found by** a tester (a model). After the loss of two servers, 128 writers of 100 kB saturated links of 4 MB/s. In 25 s, 44 copies were aborted and none ended.

**Cause.** The frames that show a primary's health wait behind its prepares, so its log replica took over. A log replica cannot serve, and handed the role back. Each change aborted the copy.

**Partial fix.** A log replica does not replace an unreachable primary that has delivered a requested chunk, of any partition, within `takeover_delay`.
In four of five runs, all eight copies ended without an abort. The fifth had eight aborts.

**Test:** `log_replica_does_not_replace_a_late_primary_that_delivers_chunks`.

**Cost.** If the primary dies during a copy, its log replica takes over up to 1 s later. A very late primary keeps its role while its chunks arrive.

**Open** (`tests/known_issues/test_slow_links.py`): a pause of 1 s between chunks still permits the failover, and full members still exchange the role on such a link.
Copies were aborted in only 1 of 14 later runs, and the test checked nothing else. Of ten runs whose replies were counted, six had 3 to 8 `UNCERTAIN` writes among about 1,000.
The test now also checks the failovers and the replies, and showed the bug in 5 of 5 runs. No further fix was tried: a backup that tolerates any primary whose frames still arrive
would also keep one that is merely slow.

**Review** (by a model, from the code). The new test is stricter: it keeps the workload and the limit of 8 aborted copies, and adds two assertions.
As an expected failure it ends at the first of the three symptoms, so it would not show that aborted copies have become more frequent.
