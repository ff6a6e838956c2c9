# X5: each thread of the proxy had a whole budget

- **Found by** a tester (a model). Ten clients that did not read took a default proxy to 732 MiB.
- **Cause:** `--thread-memory` applied to each of up to four threads.
- **Fix:** one budget, `--memory`. Any thread can close the largest connection, or wake those that wait for memory. `--thread-memory` sets the budget to its value times the threads.
  Two threads could see the same spare memory, so the check and the charge of a large request or reply hold a lock.
- **Tests:** `clients_that_do_not_read_share_one_budget_on_all_threads` and `concurrent_large_requests_on_all_threads_close_no_connection`. Their limit is 400 MiB, and they reached 579 and 594 MiB before (measured).
- **Cost:** a default proxy of four threads applies backpressure at a quarter of the former use. A thread publishes its changes in steps of 256 KiB, so the total is exact only to that size per thread. The throughput was not measured.
- **Rejected,** by reasoning: a quarter of the budget per thread, in which the largest request does not fit, and one atomic addition per charge, which all threads would contend for.
- **Open:** the unsent messages of subscribers have their own limit of 128 MiB per thread and user. A shared one would let one user's subscribers evict those of another.
