# The test of object scans failed on a busy machine

- **Found by** `scripts/test` at a load average of 100: "no compaction has replaced any" table in 90 s.
- **Wrong guess:** that a compaction got no core. At nice 12 beside a load average of 60 on 8 cores, the test failed in the same way, after only 17 of its rounds of a write and 600 scans.
- **Cause:** the test. It writes until a merge replaces one of the tables that it has listed. If the collection of its earlier garbage follows that listing, this takes 2 rounds. Otherwise its snapshots keep all garbage,
  and size-tiered merges reach the oldest table after 55 to 172 rounds (measured). A slow thread makes the second case likely with direct I/O too, where each round then took 5 s.
- **Fix:** the 90 s apply to each compaction, and the number of rounds has a limit. The workload and the comparisons are unchanged. Under the same conditions it passed, in 374 s.
