# N4-t-core-6: the expiry that fails a watch was not logged

- **Found by** a tester (a model), from reading the code. It was reproduced in the command executor, and not on real processes.
- **Symptom.** `EXEC` replied with null because a watched key had expired. A successor with a slower clock could then return that key, although an expired key must never return.
- **Cause.** `run_transaction` discarded the deletion that the check of the watch had produced, so nothing was logged and partition time did not advance.
  A write with an exactly-once envelope was not affected, because its record logs the time.
- **Fix.** A failed transaction keeps those deletions, as a read does. If another watched key is not cached, it is loaded first.
- **Test:** `expiry_that_fails_a_watch_survives_a_slower_clock`.
- **Cost.** Such an `EXEC` waits for one commit.
