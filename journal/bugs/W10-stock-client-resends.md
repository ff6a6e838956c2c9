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
docs/guide/clients.md now names the reordering, and no longer says that the proxy prevents a library's own resend.

## Errors instead of reordering

Most reordering has another cause. If the primary in their slot map is gone, ioredis and GLIDE send each write to a random server, and GLIDE does so for seconds even after a graceful stop. A server that gets
several such writes of one slot now redirects only the first (`only_the_first_of_several_writes_at_a_random_server_is_redirected`). One run of 40 s each, with four servers:

| Writes to one key | Fault | Silently reordered, before and now | Failed, before and now |
|---|---|---|---|
| GLIDE, batches of 50 | Graceful restarts | 9.7%, 0 | 0.03%, 25% |
| GLIDE, batches of 2 | Graceful restarts | 4.2%, 4.7% | 0.02%, 16% |
| ioredis, pipelines of 50 | Kills | 0.07%, 0 | 0, 0.2% |
| ioredis, 10 concurrent calls | Kills | 0.24%, 0.003% | 0, 0.6% |

So the attempt fails for few writes, and with many servers: no server sees two of them, and the one that reaches the primary first looks like any other write. Refusing all writes of these libraries after a change of primary
would need to last as long as their slot maps are outdated, which has no bound.

## Review

By a second model. `ioredis-order.mjs` now ignores failed writes, which would otherwise end the program. It is as strict about the order, because it still checks every applied write.
With three servers, 3.9% of GLIDE's batches of 50 are still silently reordered under graceful restarts. `bug-N3-r-stock-2-*` and `bug-N3-r-stock-3-*` have the regressions.
