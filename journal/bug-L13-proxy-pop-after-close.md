# The proxy popped items for clients that had left

- **Found by** a tester (a model), with a second `BLPOP` behind a blocked one, and with a consumer that closed during an outage.
- **Cause:** the end of the input was checked only during a wait. A queued pop could not be cancelled, and the proxy read only 64 KiB behind a blocked command.
- **Fix:** the native client can abandon a write: its attempt in progress may finish, but no other starts. A pop is abandoned when the input has ended and 100 ms have passed since the connection was last idle, or when the connection fails. Writes behind an interrupted wait are refused. The proxy reads up to 32 MiB ahead, charged to its budget, and closes the connection beyond that.
- **Tests:** `commands_behind_the_wait_of_a_client_that_leaves_take_no_item`, `pop_that_waits_for_the_cluster_is_not_sent_after_its_client_has_left`, `excessive_input_behind_a_blocked_command_ends_the_connection`, `abandoned_write_finishes_its_attempt_and_starts_no_other`.
- **Cost:** a client that only half-closes gets errors for writes behind a command that blocked. One clock reading per request of an idle connection.
- **Rejected, and what remains:** Closing the connection after an interrupted wait, as the report suggested, would have broken the promise of all replies after a half-close. Refusing every pop after the end of the input would have made `echo BLPOP | nc` depend on a race. A pop that a server already holds cannot be recalled.
