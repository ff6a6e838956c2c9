# A lost WATCH goes unnoticed if it was idle, or its transaction only publishes

- **Found by** a tester (a model), at a server and at the proxy. In the first case an update was lost.
- **Causes:** the 60 s of a record counted from `WATCH` while its connection appeared open. A transaction of only `PUBLISH` was checked in the slot of its channel.
- **Fix:** only a lost record ages. A connection's first transaction of only `PUBLISH` is checked in all partitions, like one without keys.
- **Tests:** `open_watch_does_not_end_by_age_but_a_lost_one_does`, which had asserted the bug, `transaction_without_writes_is_refused_once_if_its_lost_watch_has_failed` and `transaction_that_only_publishes_fails_once_after_its_lost_watch_has_failed`.
- **Cost:** a connection that keeps a watch of a changed key open fails the first transaction in that slot of each newer connection of its user, for as long as it stays open. `CLIENT KILL` ends that after a minute.
- **Rejected,** without an implementation: a TCP keepalive probe of the watching connection when the transaction arrives. A load balancer answers it for a client that has left, and the proxy's clients cannot be probed from a server.
- **Open:** a transaction that arrives over 60 s after a noticed loss, or as another user. `../watch-records.md` shows why some limit must exist.
