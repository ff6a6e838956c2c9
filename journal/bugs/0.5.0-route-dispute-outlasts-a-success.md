# An outdated redirect replaced a route at once, long after an earlier one

- **Found by** a tester (a model), by reading the fix for rollbacks in `0.5.0-smaller-proxy-bugs.md`.
- **Cause:** only a new route cleared `disputed_at`. After one outdated redirect, the 2 s had passed at any later one, which cost a further redirect.
- **Fix:** a call that the server executes as the primary clears it too.
- **Test:** `successful_call_restarts_the_timeout_of_a_disputed_route`.
- **Cost:** one store per reply.
