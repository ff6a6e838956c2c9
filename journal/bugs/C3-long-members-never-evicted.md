# Members above 16 KiB were never evicted

- **Found by** a tester (a model).
- **Symptom:** the cache of a queue with 120 members of 20 kB grew by 40 kB per member ever added, until writes almost stopped.
- **Cause:** a segment keeps its lower bound until it is merged, and that key alone exceeded the size up to which segments merge.
- **Fix:** the size counts only what the merge adds. A segment that adds nothing is always merged, without copying its predecessor.
- **Tests:** `long_members_leave_the_cache_after_their_removal_or_eviction`.
- **Cost:** none.
