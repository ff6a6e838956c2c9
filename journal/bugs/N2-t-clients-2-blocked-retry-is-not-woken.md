# N2-t-clients-2: a blocked retry of `RKV.ONCE` was not woken

- **Found by** a tester (a model).
- **Symptom:** the first attempt of `RKV.ONCE ... BLPOP`, another consumer and the retry were blocked in this order. The first attempt popped an item for a
  connection that nobody read, and the retry stayed blocked.
- **Cause:** a write wakes only the oldest request of a key, and one that blocks again wakes no successor. But the retry depends on its record too.
- **Fix:** a blocked `RKV.ONCE` also waits for the hidden key of its record, and each write of that record wakes it.
- **Test:** `pop_of_a_first_attempt_wakes_its_retries_behind_other_consumers`.
- **Cost:** one more index entry per blocked `RKV.ONCE`. If the first attempt times out, the retry gets that null at once, instead of at its own timeout.
- **Review** by a model: on real processes, the retry stays blocked before the fix and is woken after it, also by an attempt inside `MULTI`, which never blocks.
  `attempt_in_a_transaction_wakes_a_blocked_attempt_through_their_record` covers that second case, and fails without the wake-up at the write of the record.
