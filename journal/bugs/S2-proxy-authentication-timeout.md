# Pipelined `AUTH` commands evaded the proxy's authentication timeout

- **Found by** a tester (a model).
- **Cause:** the timer was polled only while no exclusive request ran.
- **Fix:** both waits of a connection poll it.
- **Tests:** `unauthenticated_connection_is_closed_while_its_passwords_are_being_verified`.
- **Cost:** none.
