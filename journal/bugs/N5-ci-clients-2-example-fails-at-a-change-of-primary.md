# The messaging example failed at a change of primary

- **Found by** a fixer (a model): with pauses of 50 to 250 ms, `test_concurrent_and_repeated_deliveries_count_once` failed in 4 of 15 runs.
- **Cause:** after `WATCH`, a former primary that cannot answer a read replies with `TIMEDOUT`. `deliver_message` started again only after a `WatchError`.
- **Fix:** it also starts again after `TIMEDOUT` and `UNCERTAIN`. Its `ZSCORE` prevents a second delivery.
- **Test:** `test_delivery_counts_once_if_the_primary_changes_after_watch` drains the primary between `WATCH` and `ZSCORE`, and fails without the fix. None of 60 runs with pauses failed. No test covers `UNCERTAIN`.
- **Cost:** a delivery waits for as long as the servers return these errors.

## Review

By a model that did not write the change. **The fix is in the example.** No existing test has changed.
