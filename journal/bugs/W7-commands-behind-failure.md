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
- **What remains:** a remote kernel acknowledges errors that its client has not read. A local client that sends and then reads, before the proxy runs, looks like one that reads and then sends
  (`known_issue_last_burst_fails_if_the_client_reads_the_errors_before_the_proxy_reads_the_burst`).
- **Why that has no fix:** one client sends the write and then reads the errors. Another reads them and then sends the same write as its retry. The proxy receives the same segments at the same times,
  and must refuse the first write and apply the second.
