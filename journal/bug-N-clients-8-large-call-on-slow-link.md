# A large write through a slow relay never completed

- **Found by** a tester (a model): a `SET` of 6 MB through the proxy, on a link of 2 MB/s, got `UNCERTAIN` after 15 s.
- **Cause:** the socket buffer took megabytes at once, and the client saw no progress while it drained. Its ping waited behind them, so it replaced the connection after 1 s. The first frame of the next connection reset the doubled timeout.
- **Fix:** while a call of 256 KiB or more is unanswered, the timeout is at its maximum of 4 s.
- **Test:** `large_call_that_takes_seconds_to_arrive_is_sent_once`.
- **Cost:** a connection that dies silently under such a call is replaced 3 s later. A failover does not wait for that.
- **What remains:** a link that needs over 4 s for one socket buffer.
