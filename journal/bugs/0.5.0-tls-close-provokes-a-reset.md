# With TLS, the proxy made delivered items dead letters

- **Found by** a tester (a model): 179 of 227 items of clients that pipelined `BLPOP` and `QUIT`, and some at each stop.
- **Cause:** the proxy sent `close_notify` before it waited for the acknowledgment. The client closed with that unread, so its kernel sent a reset instead.
- **Fix:** it waits first.
- **Test:** `test_pop_before_quit_over_tls_leaves_no_dead_letter`.
- **Cost:** a client that waits for the end of the stream after a pop waits for its own delayed acknowledgment, 40 ms on Linux.
