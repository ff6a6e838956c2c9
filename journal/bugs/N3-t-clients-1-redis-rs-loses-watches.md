# redis-rs lost updates under `WATCH`

- **Found by** a tester (a model): 7 to 37 increments were lost in 30 s of kills or graceful restarts.
- **Cause:** the notices of W2 covered a list of three libraries. With redis-rs added, 1 to 14 were still lost. After a redirect it opens two connections at once, watches on one,
  and can keep the other. That one was exempt, because it was older than the watch.
- **Fix:** notices cover every named library except redis-py and valkey-py, and the connections that were opened up to 2 s before the watch. Eight runs lost nothing.
- **Tests:** `transaction_that_follows_a_new_primary_...`, `transaction_that_follows_a_reconnect_...`.
- **Cost:** that of W2's notices, for more libraries. Its open cases remain.

## Review

By a second model.

- `transaction_that_follows_a_reconnect_...` is stricter: it adds a refused connection, and keeps the exempt one, which is now 2.1 s older.
- The tester's `Invalid response when parsing multi response` is how redis-rs 1.8.6 reports every error of `EXEC` that it does not retry (`Pipeline::complete_request`), including this refusal. docs/guide/clients.md says so.
  **Rejected:** null, which a program without `WATCH` takes for success, and an array with the error, which `ignore_errors()` drops.
- **Open, without a fault:** after ioredis exited with an open watch, the plain transactions of three of three new ioredis processes and of one redis-rs process failed in that slot. After `QUIT`, none did.
  A server cannot tell them from a reconnect. Test: `known_issue_client_that_exits_with_an_open_watch_...`.
