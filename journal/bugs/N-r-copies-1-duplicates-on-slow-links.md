# N-r-copies-1: copies on a slow link never ended

**Found by** a tester (a model), on real processes. Four copies shared a link of 12 MB/s, without client load. After 45 s none had ended, and about 90% of the link
carried duplicates. 5d6e683 repaired the same 160 MB in 20 s, but failed in the same way at 4 MB/s.

**Cause.** A chunk that was queued behind those of other copies counted as lost after 200 ms, and each retry sent the whole window again. The fix of K6 backed off only
if the chunk of the *last* retry arrived twice, and on a long queue a later retry had always replaced that index.

**Fix.** A retry without a gap requests one chunk, through the existing `limit_index`. The receiver remembers the index of every retry, and a duplicate restarts its timer.

**Test:** `retry_without_a_gap_requests_one_chunk`. The script now takes 14 s for 160 MB at 12 MB/s, and 24 s for 80 MB at 4 MB/s. The plan of K6 passes with 300 latency seeds.

**Remaining cost.** A retry with a gap still sends the whole window. With 150 ms of dropped frames at 4 MB/s, the repair took 40 s.
