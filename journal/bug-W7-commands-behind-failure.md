# A command behind a failed one of its slot was applied

- **Found by** a tester (a model), with two writes 8 s apart in an outage of 17 s.
- **Cause:** `fail_batch` kept the sent successors. Their empty reply made the pipeline send them again without a predecessor.
- **Fix:** they fail with their predecessor and share its outcome, since they can execute only after it.
- **Tests:** `sent_steps_behind_a_failed_one_fail_too`.
- **Cost:** none.

A later tester (a model) showed the same for commands that were still in the proxy's input, behind its limits or an exclusive command. The session now records the failed slots, and refuses their
commands until its input and the socket are empty: `unexecuted_commands_behind_a_failed_one_of_their_slot_fail_too`. A bulk load without a pause thus gets `TRYAGAIN` for the rest of such a slot.
