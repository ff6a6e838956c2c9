# The proxy popped items for clients that had left

- **Found by** a tester (a model), with a second `BLPOP` behind a blocked one, and with a consumer that closed during an outage.
- **Cause:** the end of the input was checked only during a wait. A queued pop could not be cancelled, and the proxy read only 64 KiB behind a blocked command.
- **Fix:** the native client can abandon a write: its attempt in progress may finish, but no other starts. A pop is abandoned when the input has ended and 100 ms have passed since the connection was last idle, or when the connection fails. Writes behind an interrupted wait are refused. The proxy reads up to 32 MiB ahead, charged to its budget, and closes the connection beyond that.
- **Tests:** `commands_behind_the_wait_of_a_client_that_leaves_take_no_item`, `pop_that_waits_for_the_cluster_is_not_sent_after_its_client_has_left`, `excessive_input_behind_a_blocked_command_ends_the_connection`, `abandoned_write_finishes_its_attempt_and_starts_no_other`.
- **Cost:** a client that only half-closes gets errors for writes behind a command that blocked. One clock reading per request of an idle connection.
- **Rejected, and what remains:** Closing the connection after an interrupted wait, as the report suggested, would have broken the promise of all replies after a half-close. Refusing every pop after the end of the input would have made `echo BLPOP | nc` depend on a race. A pop that a server already holds cannot be recalled.

## The pop that a server held, and two regressions of the first fix

| Symptom | Fix | Tests |
|---|---|---|
| A frozen server executed a pop after its client had left | A native transaction of one blocking write gets `TRYAGAIN` instead of a start after 700 ms. The proxy does not repeat an abandoned pop | `pop_that_a_frozen_server_holds_takes_no_item_after_its_client_has_left` |
| Requests behind a blocked command closed the connection | Backpressure during the wait. Before the pop, the proxy reads until the input ends, pauses for 300 ms, or exceeds what both kernels can hold | `pipelines_behind_blocked_commands_get_backpressure`, `pipeline_of_100_mb_behind_a_blocked_command_is_executed`, `client_that_ends_its_input_under_backpressure_takes_no_item` |
| A half-closed pipeline of pops failed after 100 ms | A closed socket answers a reply with a reset, so each acknowledged reply renews the 100 ms | `half_closed_pipeline_of_pops_that_never_block_gets_all_items` |

These replace the two expected failures, and `excessive_input_behind_a_blocked_command_ends_the_connection`, which required the regression.

- **Rejected:** `POLLRDHUP` alone, because the FIN waits behind a closed receive window. Pushing an item back would revive it after a `DEL`. A short envelope would also shorten the exactly-once record.
- **Cost:** up to 300 ms for a pop after backpressure, and a round trip between pops after a half-close. A pop that waits 700 ms in each attempt fails with `TRYAGAIN`.
- **What remains:** a client that leaves within those 700 ms, or after the execution, loses its item, as on a direct connection (`known_issue_pop_takes_no_item_if_its_client_leaves_during_a_short_freeze`). No protocol without an acknowledgement by the consumer can exclude the latter.
  Many full connections that wake together still exceed the budget, and the largest are closed: `known_issue_full_pipelines_that_wake_together_stay_open`.
