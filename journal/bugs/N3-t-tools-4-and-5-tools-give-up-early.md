# Two tools failed at faults that a client survives

A tester (a model) found both on real processes. Both tests failed without their fix.

| | N3-t-tools-4 | N3-t-tools-5 |
|---|---|---|
| Symptom | `admin recover`, `remove`, `drain` and `balance` always timed out if the first server of `--address` was isolated | `admin restore` failed after an outage of 15 s, and had to start again |
| Cause | The request went to the first server that accepted a connection | It used the native client's default timeout, and its refusal of calls during an overload |
| Fix | Status requests race through all listed servers. The change is then sent once, through the winner | It waits 60 s like the backup, and refuses no call |
| Test | `backs_up_and_verifies_through_an_isolated_server` | `restore_outlasts_an_outage_beyond_the_default_call_timeout` |
| Cost | One status request first, if several addresses are listed. Without managers, the error comes at least 5 s later | None |
