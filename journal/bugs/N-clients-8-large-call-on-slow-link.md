# A large write through a slow relay never completed

- **Found by** a tester (a model): a `SET` of 6 MB through the proxy, on a link of 2 MB/s, got `UNCERTAIN` after 15 s.
- **Cause:** the socket buffer took megabytes at once, and the client saw no progress while it drained. Its ping waited behind them, so it replaced the connection after 1 s. The first frame of the next connection reset the doubled timeout.
- **Fix:** while a call of 256 KiB or more is unanswered, the timeout is at its maximum of 4 s.
- **Test:** `large_call_that_takes_seconds_to_arrive_is_sent_once`.
- **Cost:** a connection that dies silently under such a call is replaced 3 s later. A failover does not wait for that.

A later tester (a model) showed the same with 3 MB at 500 kB/s, which needs over 4 s. The server now sends an empty `Routes` frame for each 64 KiB of an incomplete call, which all clients count
as progress: `server_reports_the_progress_of_an_incomplete_call`. That costs one small write each time. A longer timeout would have delayed the replacement of dead connections.
