# With TLS, the proxy made delivered items dead letters

- **Found by** a tester (a model): 179 of 227 items of clients that pipelined `BLPOP` and `QUIT`, and some at each stop.
- **Cause:** the proxy sent `close_notify` before it waited for the acknowledgment. The client closed with that unread, so its kernel sent a reset instead.
- **Fix:** while a pop is unacknowledged, it ends the TCP stream without `close_notify`.
- **Failed attempt:** waiting for the acknowledgment first. That arrives with a worker's next request, so a stop left about 200 of 240 of those unanswered, as a tester (a model) showed.
- **Tests:** `test_pop_before_quit_over_tls_leaves_no_dead_letter`, and for that regression `test_stopping_proxy_ends_its_output_before_the_acknowledgment_of_a_pop`.
- **Cost:** a strict TLS library reports that end as unexpected.
