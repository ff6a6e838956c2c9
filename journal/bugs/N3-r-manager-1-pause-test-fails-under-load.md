# N3-r-manager-1: the test of a measured pause fails under load

**Found by** a developer (a model). On a loaded machine, `test_pause_and_failover_are_logged_measured_and_explained` counted no slow request with the cause `pause` in 2 of 30 runs.

**Cause.** The test sent SIGSTOP as soon as it had the reply to its handshake. In 64 traced runs, the two that failed were the only ones whose server had stopped in `sendto`.
A pause deliberately does not count for a connection that had input in the paused turn: the client may have received its reply, and sent the next request, only afterwards.

**Fix.** Before the signal, the test asserts that the counter is 0. A later turn builds those metrics. Its other assertions and timeouts are unchanged.

**A second cause**, found by reading. A server that stops just after its poll reads the waiting input only in its second turn. If that read came over 5 ms after the first turn, the latency omitted the pause.
The backlog now includes a second turn that is due at once. Only metrics, the slow log and the time of a connection's last input change.

**A third cause.** The test then still failed in 1 of 151 runs, and 2 of 573 freezes of servers with a low priority were not counted. In both, a shorter pause had occurred during the handshake.
The server combined the two pauses, and so treated the handshake as input during the freeze. A connection that was read before the last of the combined pauses now counts that one.

**Tests.** With all three fixes, 2,279 of 2,279 such freezes were counted, and the test passed 81 of 81 runs on a loaded machine.
`input_of_the_second_turn_after_a_freeze_counts_from_its_start` and `connection_that_was_read_between_two_consecutive_pauses_counts_the_second` cover the second and the third cause.

**Review** by a second model, from reading. The test is as strict: it adds one assertion, and keeps all others. It no longer covers a freeze inside the turn of the handshake, which is still not counted.
`choose_redirect_code` also reads `last_input_at`. It needs only that this time increases with each read, which holds.
