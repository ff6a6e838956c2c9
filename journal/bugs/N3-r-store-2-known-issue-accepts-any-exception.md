# N3-r-store-2: `@known_issue` accepted any exception

**Found by** a model that reviewed the tests.

**Symptom.** Without the variable `RUSHKV`, `tests/known_issues/run` reported expected failures, although no cluster had started.

**Cause.** `unittest.expectedFailure` accepts every exception. Accepting only `AssertionError` is not enough, because the harness has assertions too, such as the one for a crashed server.

**Fix.** `@known_issue(PATTERN)` accepts only a failed assertion whose message matches, like `should_panic(expected)` in Rust. A pass is still a skip.
Errors of the setup now fail the run, so the harness repeats `admin status` until a manager leads, and the tests of stock clients repeat their idempotent requests.

**Test.** `tests/known_issues/test_known_issue.py`.

**Review** by a second model (N4-r-store-1). The changed tests are at least as strict. They ran on one or two shared cores, and one failed there: the retries of 24 concurrent `RESTORE` commands
kept the cluster overloaded for 90 s. The README lists those timeouts, so that test now sends each command once, checks the memory as before, and then also requires that none failed.

A third model checked that change. The limit and the workload are the same, and a pass now needs more. The expected failure is wider, since a timeout also counts, as it does in the README.
In two runs on two cores, the peak was still 298 and 312 MiB of 256.
