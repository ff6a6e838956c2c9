# One write was applied up to six times

**Found by** two testers (models), and by seed 913001906. In each case a library sent a write again that had been applied.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An `INCR` behind a stalled `GET` or `RKV.ONCE` waited 15 s at the proxy, and 4 s behind a forwarded read | A call's timeout was fixed when it was sent | At the connection's deadline, its calls without a timeout expire too. A read that other connections share continues for them | `reply_timeout_covers_the_requests_ahead_of_a_write` |
| `SCAN`, `KEYS` or `RKV.DBSIZE` behind a write got `TRYAGAIN` after 4 s, and `PUBSUB` waited 10 s | They had their own timeouts | They use the connection's, and get `TIMEDOUT` | `reply_timeout_covers_a_forwarded_read_a_count_and_a_scan` |
| A read got `TRYAGAIN`, and the write behind it was applied | Only the writes behind the first parked request counted | That request counts too | `parked_write_follows_an_executed_read_but_not_itself` |
| SIGTERM of the proxy duplicated writes | It exited once the client's kernel had the replies, so the next request caused a reset that destroyed them | It waits until the client closes, or until 2 s after the last reply | `stopping_proxy_outlasts_an_unread_reply` |

A write can also wait unstarted at the proxy, behind a stalled `SCAN` or `WATCH`. It is now refused if that wait has exceeded the reply timeout and the client has closed the connection.

- **Rejected:** starting a write only after the reads ahead of it, which adds a round trip to every shared connection. Shortening the timeouts at each write would scan all calls of the client; a timer does that only at the deadline.
- **Cost:** a stop of the proxy takes up to 2 s longer. A `KEYS` whose pages keep arriving is not limited, so that it still completes after a load.
- **Remaining:** a lone `RKV.ONCE` is sent with the long deadline. If a later write makes it `UNCERTAIN` early, only this proxy's fence orders it before later commands.
