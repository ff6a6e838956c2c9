# Three tests did not wait for their precondition

**Found by** a model that read the tests. No run has shown these races.

| Test | Race | It now waits until |
|---|---|---|
| `backup_answers_reads_of_a_frozen_primary_that_is_not_replaced` | `SIGSTOP` is asynchronous, so the primary could still answer | All its threads are stopped |
| `pop_that_a_frozen_server_holds_takes_no_item_after_its_client_has_left` | The same, after a sleep of 250 ms | All its threads are stopped |
| `connections_beyond_the_limit_are_refused` | The connection of `admin status` could close between the 20th and the 21st client | `connected_clients` is 1 |

Their assertions are unchanged.

## Review

By a model that did not write the change. **The races were real, and the tests are as strict.** The freeze in the test of the pop lasts 600 ms instead of 850 ms. With its fix reverted, the test failed in 4 of 4 runs with each length.
