# `RESET` closed a connection that was older than 30 s

- **Found by** a tester (a model), who imitated a pool that resets its connections.
- **Cause:** the authentication timeout counted from the connect.
- **Fix:** it counts from the loss of the identity. A further `RESET` does not restart it.
- **Test:** `authentication_timeout_starts_when_the_identity_is_lost`. **Cost:** none.
