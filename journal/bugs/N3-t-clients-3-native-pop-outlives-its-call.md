# A blocking pop of the native client outlived its call, and lost an item

- **Found by** a tester (a model), with `BLPOP jobs 30` on a list that stayed empty for 17 s.
- **Cause:** the call timed out after 15 s, but the server kept the pop as its longest waiter. A dropped future had the same effect, and a failover restarted the timeout.
- **Fix:** `execute_command` waits with `RKV.AWAIT` and pops in a transaction. It shares `wait_for_keys` with the proxy.
- **Test:** `blocking_pop_outlasts_the_call_timeout_and_a_dropped_one_takes_no_item`.
- **Cost:** two more round trips for a pop that waits, no fixed order among consumers, and no blocking inside the `RKV` wrappers.
- **Not covered:** `submit_request` and `ClientCore` send encoded bytes without parsing them. Their callers must put a blocking write in a transaction.
