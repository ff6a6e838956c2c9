# N5-ci-tools-2: the tests' client reported an interrupted read as a closed connection

- **Found by** a model, from the code. Another saw it in 19 runs when it paused test processes with `SIGSTOP`.
- **Cause:** the kernel does not restart a read of a socket that has a timeout, and `PlainClient` treated `EINTR` as the end of the stream.
- **Fix:** it repeats the read.
- **Test:** with the same pauses, 235 of 235 runs of the tools' tests passed.

## Review

By a model that did not write the change. **The harness was wrong, and is now stricter:** an interrupted read no longer satisfies an assertion that the connection has closed.
