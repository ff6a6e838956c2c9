# Writes behind woken blocked clients had no timeout

- **Found by** a model that read the code.
- **Cause:** the sweep of timeouts skipped the queues of `Wait::Precedence`, so such a write waited until all woken clients had been served.
- **Fix:** it gets the hold timeout.
- **Test:** `write_behind_woken_clients_is_refused_after_the_hold_timeout`.
- **Cost:** each sweep visits these writes.
