# A closed client delays the exit of a stopping server

**Found by** seed 16617 of the default swarm, before the release. All nodes stopped gracefully, and a primary crashed. The only other verified member drained for over 10 s, so it neither served nor restarted.

**Cause.** The write fence replaced the rule that abandoned the late forwarded requests of a connection whose input had ended. It acts only on a challenge, and a partition without a primary sends none.
The server therefore waited for the timeout of each of 27 requests that nobody would read.

**Fix.** A draining server abandons such a session after `late_write_timeout`. A running server still waits, because a client that has only closed its sending side expects the replies.

**Test.** `closed_client_delays_the_exit_of_a_forwarder.json`.

**A second cause.** The shrunk plan of that seed still failed: a pub/sub command waited for 10 s in the hub, for servers that had stopped. A draining server now closes a connection that awaits only the hub,
unless its pipeline has a write. A library subscribes again after a close, but not after an error. The test is `pending_subscription_delays_the_exit_of_a_server.json`.
