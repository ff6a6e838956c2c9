# Smaller bugs of the proxy and the native client

Testers (models) found them, and they were known issues.

| Symptom | Cause | Fix | Test | Cost, or what remains |
|---|---|---|---|---|
| Subscribers took 128 MiB per thread and user | Each hub had its own limit | They share half of `--memory`. A hub has at least an equal share | `test_subscribers_that_do_not_read_stay_within_the_limit_of_the_proxy` | Slow subscribers are closed earlier |
| A first subscription after a switchover missed messages | A probe that timed out counted as an answer | The links wait for a second probe, which starts once a server answers | `test_first_subscription_gets_messages_although_the_former_cluster_is_slow` | Open if that times out too. Without a limit, one unavailable partition would stop all subscriptions |
| Routes outlasted a rollback | Only a higher epoch replaced a route | So does a redirect of its own server after 2 s | `route_that_its_server_disputes_for_seconds_is_replaced_by_an_earlier_one` | Open if that server stays down, which looks like any outage |
| `KEYS` behind a write outlasted the reply timeout | Each page had its own timeout | One for the listing, unless the write was answered before | `listing_behind_a_write_fails_at_the_reply_timeout` | A server already answers `TIMEDOUT`, as a run with repeated freezes of 150 ms showed |
| A transaction with a script without keys was refused | The script had no slot | It runs in that of the first key | `test_proxy_executes_a_transaction_with_a_script_without_keys` | Open for a transaction without any key |

Not fixed:

- **`MSG_PEEK`:** a time limit for the withheld byte would refuse the retry of each client that reads late.
- **A later write takes the item of a blocked client:** only a pop that waits at the server could precede it, and that takes items for clients that have left.
- **`SET` and `BLPOP` in one pipeline** get their second reply late in an outage. That is the documented exemption of blocking commands, which wait as long on a healthy cluster.
