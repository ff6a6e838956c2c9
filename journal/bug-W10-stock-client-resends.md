# W10: stock clients repeat or reorder writes, and reach other clusters

**Found by** earlier audits (K21, K23), and the reordering by a tester (a model). All three stay open. For each, two runs give the servers the same bytes and require different results.

**A repeated write.** In one run, `INCR k` is applied, its reply is lost, and the library sends it again on a new connection. In the other, the application sees the lost reply as an error and makes a
new increment, or another process does. RESP has no request id and no identity across connections, so applying the second command is wrong in the first run, and dropping it loses a confirmed write in the second.
An error for a recently interrupted, equal command would only move the choice: the server does not know whether a reply that it has written arrived, so it would have to refuse every repetition of a command after any
close. `late-writes.md` has the attempts that were made for the resend after a timeout.

**Reordered writes.** The library sends A to the former primary, learns of the new one, sends B there, and repeats A. If the former primary is dead, the living servers see B and then A on one connection, exactly
as if the application had sent them in that order. Forwarding instead of `MOVED` would help only at planned changes, and not even there once a periodic refresh lets B pass a forwarded A.

**Another cluster.** A client that reconnects to an address sends the same handshake as a new client of the cluster that now has this address. Only something in the handshake can tell them apart, and both
possibilities exist: credentials per cluster, and `RKV.CLUSTER`. Requiring one of them would break every client of a cluster without credentials.

**Tests,** expected to fail: `tests/known_issues/test_stock_clients.py` (the counter is 2; the other cluster's value is read), and `test_ioredis_keeps_the_order_of_writes_through_a_failover` in `tests/clients`.
docs/clients.md now names the reordering, and no longer says that the proxy prevents a library's own resend.
