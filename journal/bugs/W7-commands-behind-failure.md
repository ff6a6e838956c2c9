# A command behind a failed one of its slot was applied

- **Found by** a tester (a model), with two writes 8 s apart in an outage of 17 s.
- **Cause:** `fail_batch` kept the sent successors. Their empty reply made the pipeline send them again without a predecessor.
- **Fix:** they fail with their predecessor and share its outcome, since they can execute only after it.
- **Tests:** `sent_steps_behind_a_failed_one_fail_too`.
- **Cost:** none.

A later tester (a model) showed the same for commands that were still in the proxy's input, behind its limits or an exclusive command. The session now records the failed slots, and refuses their
commands until its input and the socket are empty: `unexecuted_commands_behind_a_failed_one_of_their_slot_fail_too`. A bulk load without a pause thus gets `TRYAGAIN` for the rest of such a slot.

An empty input does not end a pipeline that arrives in bursts: the next burst was applied. The refusals now last until the client has also read the errors, which the send queue shows and, for a
local client, `sock_diag`: `bursts_behind_a_failed_write_fail_until_the_client_has_read_the_errors`. A command that is sent after reading all errors is never refused.

- **Rejected:** a quiet period, which would refuse an immediate retry. Closing the connection, after which libraries repeat the applied writes too.

With the reply timeout of 1.5 s, the first tester's script failed again. Its error had waited in the client's socket for 6 s. The client then sent the second write, and read the error before the proxy
had seen that write. A client that reads the error and then retries produces the same segments, so we had recorded the case as having no fix.

That argument assumed that the whole error is sent at once. The proxy now sends a local client only its first byte, and the rest once `sock_diag` shows that the client has read that byte. A write that
was sent before is in the proxy's socket by then, and a retry cannot be: `last_burst_fails_if_the_client_reads_before_the_proxy_reads_the_burst`.

- **Cost:** an error takes 1 ms longer, and up to 100 ms for a client that starts to read late. A client that only peeks never sees the whole error, so the tests now count the starts of errors.
- **What remains:** a remote kernel acknowledges errors that its client has not read. The output does not pause before more than 64 KiB of replies, which the proxy would have to hold.
