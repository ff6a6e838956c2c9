# A second `WATCH` hid the loss of the first

- **Found by** a tester (a model): ioredis watched one key before a failover and another after it, and then overwrote an acknowledged update of the first. A restart of the proxy had the same effect.
- **Cause:** only transactions without watches were checked against the notices.
- **Fix:** a transaction with watches gets null, once per connection and notice.
- **Tests:** `second_watch_does_not_hide_the_loss_of_the_first`, for servers and for the proxy.
- **Cost:** one false conflict per connection for 60 s after a lost watch in that slot. At the proxy, one more round trip per partition in a connection's first 60 s.
- **Open:** a second `WATCH` while the former connection still appears open. Counting open watches would abort the newer of any two competing transactions.
  Test: `known_issue_second_watch_hides_the_loss_of_the_first_while_its_connection_appears_open`.
- **Open, not attempted:** notices are only in memory, so a restart of all members drops them (`known_issue_transaction_that_follows_a_restart_of_all_members_loses_its_watch`). A fix needs a log entry for each `WATCH`,
  or a refusal in every slot after each restart, also for programs that never watch.
