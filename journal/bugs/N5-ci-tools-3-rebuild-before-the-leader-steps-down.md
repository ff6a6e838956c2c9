# N5-ci-tools-3: a test requested a rebuild before the leader had stepped down

- **Found by** a model that paused the nodes during `manager_is_replaced_at_a_new_address_although_another_has_restarted`.
- **Symptom:** `the managers have a leader; nothing was changed`.
- **Cause:** the test kills two managers, and assumed that the third was not the leader. A leader refuses a rebuild until it has noticed the loss of its quorum.
- **Fix:** the test waits for `no leader` before it restarts the two managers. The rebuild still follows their start at once, and must succeed at the first attempt.

## Review

By a model that did not write the change. **The old test was wrong, and the new one is as strict.** A refusal while a leader exists is correct, and the rebuild is not repeated.
