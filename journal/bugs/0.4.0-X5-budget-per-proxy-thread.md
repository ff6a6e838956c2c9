# X5: each thread of the proxy had a whole budget

- **Found by** a tester (a model). Ten clients that did not read took a default proxy to 732 MiB.
- **Cause:** `--thread-memory` applied to each of up to four threads.
- **Fix:** one budget, `--memory`. Any thread can close the largest connection, or wake those that wait for memory. `--thread-memory` sets the budget to its value times the threads.
  Two threads could see the same spare memory, so the check and the charge of a large request or reply hold a lock.
- **Tests:** `clients_that_do_not_read_share_one_budget_on_all_threads` and `concurrent_large_requests_on_all_threads_close_no_connection`. Their limit is 400 MiB, and they reached 579 and 594 MiB before (measured).
- **A regression of that fix:** 48 clients that kept reading values of 4 MB were closed after 2 s. Their replies may fill three quarters of the budget, so the pressure never fell. Large replies now get no memory in the
  last 1.5 s before connections would be closed. `valkey-benchmark -t get -r 8 -c 48 -P 8 -n 800` on such values lost its connections in two of two runs without that, and
  finished in one run with it. `clients_that_keep_reading_large_replies_are_not_closed` has a similar load, but passes without the fix too.
  With 72 readers and `--memory 192MiB`, it failed without the fix in only one of two runs, because a busy proxy refills the memory too slowly. So `large_replies_get_no_memory_before_connections_are_closed` tests the rule itself.
- **A second regression,** found by a tester (a model): beside those readers, a `SET` of 70 KB waited for 2 to 7 s, because only replies got memory under high pressure. Requests of up to 1 MiB now do too, and the longest wait
  fell from 3.0 and 2.0 s to 0.6 s (measured alternately). The test is `request_of_medium_size_closes_no_client_that_reads_late`. A larger request still waits.
- **Cost:** a default proxy of four threads applies backpressure at a quarter of the former use. A thread publishes its changes in steps of 256 KiB, so the total is exact only to that size per thread.
  600,000 pipelined small commands took 2.58, 2.55 and 2.29 s of its CPU time before, and 2.33, 2.26 and 2.31 s after (measured alternately on a busy machine).
- **Rejected,** by reasoning: a quarter of the budget per thread, in which the largest request does not fit, and one atomic addition per charge, which all threads would contend for.
- **Open:** the unsent messages of subscribers have their own limit of 128 MiB per thread and user. A shared one would let one user's subscribers evict those of another.
