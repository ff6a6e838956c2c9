# `BLPOP` through the proxy missed items

- **Found by** a tester (a model), with 600 consumers that arrived gradually, and after the servers of `--address` had left.
- **Cause:** the waiting client took its 4 s waits for an overload, and started from the configured addresses. After a failed wait the keys were not examined. A failover restarted the wait's timeout.
- **Fix:** the waiting client refuses nothing. Clones of the settings share the addresses of current primaries, which also serves the first `AUTH` of a user. After a failed or overdue wait, the main client tests the keys with a read; if that fails at the deadline, the reply is its error and not null.
- **Tests:** `first_wait_finds_the_cluster_after_the_configured_server_has_left`, `wait_without_a_reply_ends_at_the_timeout_with_a_test_of_the_keys`.
- **Cost:** none.
- **Rejected, and what remains:** Repeating the pop itself after a failed wait would log a write per consumer, and end with `UNCERTAIN` in a long outage.
