# The test of the slow log failed after a delay of 40 ms

- **Found by** a fixer (a model), which inserted a sleep of 50 ms into the test.
- **Symptom:** `test_slow_commit_enters_the_slow_log` timed out while it waited for the execution of its write.
- **Cause:** the test was wrong. It froze both backups and expected the primary to log a write, which a primary does only within 40 ms of its last round trip.
  It also assumed that no short pause changes the primary.
- **Fix:** the test stalls the disks of the backups, which still answer probes, and writes until a commit stalls. Its cluster has eviction timeouts of 5 s. The assertions are the same.
- **Test:** it passes with a forced pause of 400 ms of the primary before each write.
- **Cost:** none.
- **Failed attempt:** the long eviction timeouts alone.

## Review

By a model that did not write the change. **The old test was wrong, and the new one is as strict.** It repeats only the setup, and checks the slow log once.
