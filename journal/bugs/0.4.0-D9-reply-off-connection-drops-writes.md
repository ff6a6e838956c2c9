# After one timeout, the proxy dropped every write of a `CLIENT REPLY OFF` connection's slot

- **Found by** a tester (a model): 0 of 50 writes were applied in the 20 s after an outage.
- **Cause:** a failed slot is released once the client has read the error, which was never sent. Without output the client also counted as waiting, so the timeout of each call shrank to 200 ms.
- **Fix:** a discarded reply needs no reading, and restarts the reply timeout. `SKIP` had the same fault.
- **Tests:** `failure_without_a_reply_does_not_fail_later_commands`, `failure_without_a_reply_ends_with_the_next_input`.
- **Cost:** none. Writes that time out during an outage still fail without notice, since the client has asked for no replies.
