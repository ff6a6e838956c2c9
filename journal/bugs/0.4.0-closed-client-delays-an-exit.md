# A closed client delays the exit of a stopping server

**Found by** seed 16617 of the default swarm, before the release. All nodes stopped gracefully, and a primary crashed. The only other verified member drained for over 10 s, so it neither served nor restarted.

**Cause.** The write fence replaced the rule that abandoned the late forwarded requests of a connection whose input had ended. It acts only on a challenge, and a partition without a primary sends none.
The server therefore waited for the timeout of each of 27 requests that nobody would read.

**Fix.** A draining server abandons such a session after `late_write_timeout`. A running server still waits, because a client that has only closed its sending side expects the replies.

**Test.** `closed_client_delays_the_exit_of_a_forwarder.json`.

**Open.** The shrunk plan of that seed still fails: one reply that is not a forwarded request's delays the exit by 10 s. It is probably a pub/sub command that awaits its hub (`COMMAND_TIMEOUT`),
which was not confirmed. To reproduce it, run `rushkv sim --plan journal/bugs/0.4.0-closed-client-delays-an-exit.json`.
