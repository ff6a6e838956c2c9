# Requests and replies of unknown size made the proxy close connections

- **Found by** a tester (a model), without a fault. 150 connections with `MSETNX` of 200 values of 10 KB were closed by the hundreds, and a consumer lost 6,500 of 10,000 popped items.
  Transactions of that size, and `MGET` across slots, closed connections too.
- **Cause:** a request got its grant for its first arguments, and then grew unchecked. Queued commands and the parts of a merged reply had no grant. The incomplete ones filled the budget.
- **Fix:** unless the pressure is low, input grows by more than 64 KiB only during a turn, which one connection has at a time, for at most 500 ms. Under high pressure, merged replies take turns too.
- **Also,** a regression of the shared budget: a request of over 1 MiB waited while slow readers kept the pressure high. Replies leave an eighth of the budget, which such requests now share.
- **Tests:** `concurrent_requests_with_many_arguments_close_no_connection`, `concurrent_large_transactions_close_no_connection`, `concurrent_reads_across_slots_close_no_connection`,
  `large_request_closes_no_client_that_reads_late`. The tester's three loads now close no connection.
- **A regression,** found by a tester (a model): 15 uploads at 2 Mbit/s used 500 ms each, so a local `RPUSH` waited for 8 s, and its library repeated it. An input that adds under 64 KiB in 25 ms of its turn,
  or uses the turn up, now counts as slow. It then needs no turn below high pressure, and has its own queue above. Test: `request_with_many_arguments_does_not_wait_for_a_whole_turn_of_each_slow_upload`.
- **Cost:** under pressure, such uploads run one after another. Each one ahead adds about 30 ms if it is below 2.6 MB/s, and otherwise its own duration, up to 500 ms. Slow uploads that fill half of the budget are closed, as before
  (`known_issue_slow_uploads_with_many_arguments_are_closed`).
- **Rejected,** by reasoning: a grant of the largest request for each, which permits two uploads at a time without any pressure.
- **Open:** a request that exceeds that eighth with its copy. `known_issue_very_large_request_closes_a_client_that_reads_late`.
- **Open:** those 30 ms add up. A tester (a model) measured 2.1 s for a write of 300 KB behind 150 slow uploads, instead of 0.3 s, and the reply timeout covers only complete requests.
  Admitting up to 1 MiB without a turn would let 150 connections fill the budget again. `test_write_with_many_arguments_behind_slow_uploads_ends_at_the_reply_timeout`.
