# A pop that has waited since before the finalization has no receipt

- **Found by** a tester (a model). A worker blocked during the upgrade, and its item was lost when its connection broke afterwards.
- **Cause:** the arrival of a pop decided whether it writes a receipt, so that all its attempts agreed.
- **Fix:** only the attempts that share the result of a job must agree. Each other attempt decides anew.
- **Test:** `test_pop_that_has_blocked_before_the_finalization_writes_a_receipt`, formerly an expected failure.
- **Cost:** none. A pop whose job is running at the finalization still counts as one from before it.
