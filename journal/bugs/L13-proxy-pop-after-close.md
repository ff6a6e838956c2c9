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

## The window of 700 ms, and pipelines that wake together

| Symptom | Fix | Tests |
|---|---|---|
| A pop that a server had held for under 700 ms took an item | The proxy sends `RKV.ABANDON`. Before each attempt of a pop, the server executes the connection's input to the end of the socket. Pops have their own connections, so that input is short | `pops_take_no_items_if_their_clients_leave_during_a_short_freeze` |
| The same within the 100 ms for a half-close | `sock_diag` shows whether a local client has closed its socket | `pop_of_a_local_client_that_has_closed_takes_no_item` |
| Full connections that woke together exceeded the budget, and were closed | One at a time reads its input, below high pressure | `full_pipelines_that_wake_together_get_their_items`, `full_pipelines_that_wake_together_and_block_again_stay_open` |

Beside a bulk load, 100 consumers left during freezes of each of 50, 300 and 600 ms. All 300 items were lost before the fix, and none after it.

- **Cost:** a second set of connections once a proxy thread pops, and a copy and a system call per pop at the server. A half-closed client gets an error if its pop has not started after 100 ms, instead of 700 ms.
  A woken pop gets `TRYAGAIN` after 15 s if other blocked connections keep the memory.
- **Rejected:** a new frame kind, at which older servers would close the connection. Urgent TCP data as a probe for a reset, because a middlebox can turn it into a byte of the reply.
- **What remains:** a pop that has executed before the notice arrives. The close of a remote client is the same FIN as a half-close, so its pop may start for 100 ms after the request
  (`known_issue_pop_takes_no_item_for_a_remote_client_that_closes_at_once`).

**Review,** by a second model: the replacements of the two expected failures are at least as strict. Both former tests pass unchanged without their marks. The new ones also check every reply, the
number of items and the peak memory, and none passes with the earlier executable. They accept `TRYAGAIN` for a pop without memory, where the former test read no reply. No item was lost with TLS,
IPv6 or clients in another network namespace (90 pops each). With a proxy or servers of 0.2.0, pops work, but such items are still lost.

`half_closed_pipeline_of_pops_that_never_block_gets_all_items` failed once at a load average of 95, with a refusal of its first pop. It required a new proxy to connect to the server within the 100 ms.
One earlier pop now opens that connection, and the test still requires all ten items. A longer period for local clients was rejected: a local TCP relay forwards a close as a half-close, so its
clients would lose items during each outage. The cost stays: a half-closed client's pop is refused if it must first open a connection, and that takes over 100 ms.

With separate connections for pops, the pop of `pop_that_a_frozen_server_holds_takes_no_item_after_its_client_has_left` no longer reached the server. That test now opens the connection first, too.

**Review** of these two changes, by another model: accepted. The first test asserted a speed, but its failure showed a real cost, which is now a known issue:
`known_issue_half_closed_client_gets_its_item_from_a_slow_server`. With default settings, all 4,560 half-closed pops got their items, 80 of them at a new proxy. With the servers frozen
for 300 ms, 10 of 10 were refused, against none before the fix. No refused pop took an item. The second test can now pass through `RKV.ABANDON` alone, so it no longer isolates the server's timeout.

## Why the remainder has no fix

Until the FIN of a remote client arrives, the proxy has received the same bytes as from a client that waits, whose pop must run. A pop of a non-empty list usually commits within milliseconds, and RESP has no
acknowledgement of a reply. Without the 100 ms, a close during that commit would still lose the item, and remote clients that only half-close would get errors.
