# N5: a pipeline through the proxy takes the item of a blocked client

**Found by** two testers (models). After a pipelined `RPUSH` and `LPOP` or `LTRIM`, a client that was blocked at the primary stayed blocked. Valkey and a direct connection serve it first.

**Cause.** Blocked requests were woken after the whole batch.

**Fix.** A batch ends after the first step that may wake a blocked request, and the client sends the rest again. An exception for plain pushes would have needed another list of command names.

**Cost.** While clients are blocked on a key, a pipeline that writes it advances by at most 32 commands per round trip. Any writing script counted, because it may change any key of its
slot: a tester measured 1.5 s instead of 0.3 s for 20,000 pipelined scripts. A script now counts [only if it has written such a key](../cost-of-the-0.5.0-fixes.md#scripts-pops-and-deadlines).

**Not fixed.** A client that is blocked at the *proxy* reserves nothing until its pop arrives, so a later write can still take the item first.

**Test.** `pipelines::blocked_client_gets_its_item_before_the_next_command_of_a_pipeline` of the proxy.
