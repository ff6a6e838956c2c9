# N-r-tools-6: the status advised draining a server whose copy was proceeding

**Found by** a tester (a model) that reviewed the fix of O6. After a link outage of 12 s during a repair, the copy started again, and the status said "no progress; ... drain it" until it had passed its former size.

**Cause.** Only a new maximum of sent bytes counted as progress. **Fix.** A learner's first restart resets that maximum. Later ones do not, so a copy that restarts for ever is still reported.

**Test:** `copy_that_restarts_needs_action_only_if_it_restarts_again`. **Cost:** such a copy is reported one attempt later.
