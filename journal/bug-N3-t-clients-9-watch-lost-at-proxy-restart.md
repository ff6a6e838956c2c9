# ioredis loses a `WATCH` when it reconnects to the proxy (open)

- **Found by** a tester (a model), with a restart of the proxy between `WATCH` and `MULTI`. The transaction overwrote another client's update.
- **Cause:** ioredis reconnects silently, and sends the transaction alone. Only the old connection knew the watch.
- **Test:** `known_issue_transaction_of_ioredis_fails_after_a_restart_of_the_proxy_has_ended_its_watch`.
- **No fix was attempted.** The new connection sends the same bytes as one that never watched, so a rule without state would refuse ordinary transactions. A fix needs the proxy to
  register its watches at the servers, and to pass the library name with each transaction.
