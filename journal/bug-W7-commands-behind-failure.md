# A command behind a failed one of its slot was applied

- **Found by** a tester (a model), with two writes 8 s apart in an outage of 17 s.
- **Cause:** `fail_batch` kept the sent successors. Their empty reply made the pipeline send them again without a predecessor.
- **Fix:** they fail with their predecessor and share its outcome, since they can execute only after it.
- **Tests:** `sent_steps_behind_a_failed_one_fail_too`.
- **Cost:** none.
