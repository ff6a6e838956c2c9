# ioredis lost a `WATCH` when it reconnected to the proxy

- **Found by** a tester (a model), with a restart of the proxy between `WATCH` and `MULTI`. The transaction overwrote another client's update.
- **Cause:** ioredis reconnects silently, and sends the transaction alone. Only the old connection knew the watch.
- **Fix:** the proxy registers the watches of such libraries at the primary, which sends the notices of direct connections for them. A watch is lost if its client or its
  proxy disconnects before the withdrawal. A new connection reads each partition's lost slots once, and one transaction without a watch gets `UNCERTAIN` in each.
- **Tests:** `crates/rushkv/tests/proxy/lost_watches.rs`, which replaces the expected failure. With 30 restarts under ioredis counters, 631 of 3,868 updates were lost before the fix, and none of 4,101 after it.
- **Cost:** two more calls per watched transaction, of which neither is logged. In a connection's first 60 s, its first write transaction of each partition leaves the pipeline for one round trip.
  For 60 s after a loss, unrelated new connections also get one refusal in that slot. A watch that stays open across a change of primary has the same effect until it ends.
- **Rejected:** a refusal of every first transaction after a start, which breaks plain use. A check of each transaction at the server, for which batches would have to name their client.
- **What remains,** as on direct connections: libraries without a name, an `EXEC` that is repeated after a lost reply, an old connection whose end has not arrived, and a restart of the proxy together with all members.

**Review** by another model: the new tests are stricter than the expected failure. Twelve clients with pooled and short-lived connections to two proxies got no error in about 54,000 transactions, also during a drain.
One close with an open watch, however, failed the transactions of all ten later connections, so a retry on a new connection does not help for 60 s. The proxy cannot distinguish that close from a reconnect:
`known_issue_retry_on_a_new_connection_succeeds_after_another_client_has_closed_with_a_watch`.
