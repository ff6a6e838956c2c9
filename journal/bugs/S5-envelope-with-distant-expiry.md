# An envelope stored data that nothing deleted

- **Found by** a tester (a model).
- **Symptom:** 60 native calls with the expiry time 2^64 - 1 left 61 MiB on each server after `FLUSHALL`.
- **Cause:** `check_admission` had no upper bound.
- **Fix:** an expiry more than 24 hours ahead is refused with `EXPIRED` and the partition's time. After such a reply, the client keeps its
  expiry within 24 hours of that time. A final error would have refused all writes of a client that had learned a wrong clock, or has a
  longer timeout. Shortening only the retention would let a late retry apply twice.
- **Tests:** `envelope_with_a_distant_deadline_stores_nothing`, `write_succeeds_when_its_expiry_is_too_distant`.
- **Cost:** one more round trip for such a write. Records that already exist keep their expiry.
