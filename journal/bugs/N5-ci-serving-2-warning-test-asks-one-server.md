# The tests of the warning about an added server asked only the first server

**Found by** a model that ran the server's tests in a loop. `new_connection_is_warned_of_an_added_server` timed out with `the replies are ["0", "0"]`.

**Cause.** Only a server that has lost a partition to the new one warns. The setup assumed that the first server does, but the balancer chooses the donors. The known failure with the same setup would have panicked with another message.

**Fix.** The test was wrong. It asks the three remaining servers in turn, and makes the same assertions at the one that warns.

## Review

By a model that did not write the change. **The old test was wrong, and the assertions are as strict.** It still checks only one donor, and now accepts any of the three.
