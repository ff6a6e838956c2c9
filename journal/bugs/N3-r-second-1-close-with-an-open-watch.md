# A close with an open `WATCH` fails the transactions of new connections

- **Found by** a tester (a model): the first write transaction in that slot of all ten later connections got `UNCERTAIN`.
- **Cause:** the guard against lost watches. A library that reconnects before `MULTI` sends the same bytes as one process that exits and another that starts.
- **Rejected,** without an implementation: one refusal per lost watch, because an unrelated client could take it, and the update would be lost. Matching the host, because a reconnect can come from another address.
  Refusing only after a watched key has changed, because the first admitted transaction usually changes it.
- **Open. Test:** `known_issue_retry_on_a_new_connection_succeeds_after_another_client_has_closed_with_a_watch`.
- **Narrowed** to the library of the lost watch: see `bug-N4-t-clients-8-idle-watch-fails-other-clients.md`.
