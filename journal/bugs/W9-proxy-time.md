# `TIME` through the proxy used the proxy's clock

- **Found by** a tester (a model), whose key with `PXAT` expired at once.
- **Cause:** the proxy answered `TIME` itself, and inside `MULTI` even when it was queued.
- **Fix:** a server answers it, inside the transaction if there is one.
- **Tests:** `time_is_that_of_a_server`.
- **Cost:** `TIME` takes a round trip, and runs alone on its connection.
- **Rejected, and what remains:** The client's estimate of the cluster time would be wrong after a stop of the proxy's monotonic clock.
