# A7: a stopping proxy says that a queue is empty

**Found by** a tester (a model). `BLPOP queue 0` got null at SIGTERM, which Valkey never sends without a timeout.

**Cause.** The proxy had one reply for a wait that timed out and for one that it interrupted. A client that ended its input got the same null.

**Fix.** Only a timeout replies with null. A stop closes the connection without a reply, as Valkey does, so a library reconnects and repeats the command. If the pipeline has an earlier write, which would be repeated too, the command gets
`TIMEDOUT`. After the end of the input it gets an error. An error in all cases was rejected, because libraries pass it to the application instead of reconnecting.

**Cost.** None.

**Tests.** `stopping_proxy_delivers_a_popped_item_and_ends_a_wait` and three tests of clients that leave, which had expected the null, and `stopping_proxy_ends_a_wait_behind_a_write_with_an_error`.
