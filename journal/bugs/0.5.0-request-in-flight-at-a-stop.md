# A request in flight at a stopping server gets a connection error

- **Found by** testers (models). The request was never executed, but its library cannot know that.
- **Cause:** the server must close its idle connections to exit, and a request can cross that close on the network.
- **Not fixed.** RESP has no message that asks a client to stop sending, so every close by the server has this race. Waiting for the clients to close would never end with a pool. `admin drain` moves the clients first.
- **Expected failure:** `known_issue_request_in_flight_at_a_stop_gets_a_connection_error`.
