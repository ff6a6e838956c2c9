# redis-rs lost updates under `WATCH`

- **Found by** a tester (a model): 7 to 37 increments were lost in 30 s of kills or graceful restarts.
- **Cause:** the notices of W2 covered a list of three libraries. With redis-rs added, 1 to 14 were still lost. After a redirect it opens two connections at once, watches on one,
  and can keep the other. That one was exempt, because it was older than the watch.
- **Fix:** notices cover every named library except redis-py and valkey-py, and the connections that were opened up to 2 s before the watch. Eight runs lost nothing.
- **Tests:** `transaction_that_follows_a_new_primary_...`, `transaction_that_follows_a_reconnect_...`.
- **Cost:** that of W2's notices, for more libraries. Its open cases remain.
