# A large `--thread-memory` made writes fail during a short stall

- **Found by** a tester (a model): with 2 GiB, a stall of 2 s failed about 40% of 6,000 writes at once.
- **Cause:** the native client kept its limit of 256 MiB, which was below the start of backpressure.
- **Fix:** its limits of bytes and calls grow with the budget.
- **Test:** `large_budget_holds_more_requests_than_a_default_native_client`.
- **Cost:** none.
