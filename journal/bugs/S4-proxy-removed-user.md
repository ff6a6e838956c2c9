# The proxy kept the connections of a removed user

- **Found by** a tester (a model); `PING` and `SCRIPT FLUSH` still worked.
- **Cause:** nothing related a refused handshake of the user's client to its connections.
- **Fix:** each thread checks its logins every second, and closes those whose credentials no subscribed server accepts and one has refused, twice in a row.
- **Tests:** `users_keep_their_permissions_over_tls`, `credentials_count_as_refused_only_if_no_subscribed_server_accepts_them`.
- **Cost:** one pass over the authenticated connections per second.
- **Rejected, and what remains:** Closing at the first `WRONGPASS` would disconnect a new user while one server has not yet reloaded its users.
