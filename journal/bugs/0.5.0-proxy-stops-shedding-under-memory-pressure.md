# The proxy stopped shedding once a quarter of its buffers were in use

- **Found by** a tester's (a model's) reproduction of a surge, which failed on a busy machine. The change of U5 was suspected, wrongly: 0.4.0 fails there too, and the build with that change passed on an idle machine.
- **Diagnosis:** on a busy machine the load generator lacks CPU time itself, so its latencies prove nothing. But the count of shed commands stopped growing in the runs in which `buffer_bytes` passed a quarter of the budget.
- **Cause:** a connection read ahead only below that share, and without that it cannot see the growth of its backlog. An overload itself takes that much memory, and keeps it while nothing is shed.
- **Fix:** up to 15/32 of the budget, the backlogs of all connections may take 3/16 of it, whatever holds the rest. That stays below the quarter from which clients are closed.
- **Test:** `surge_is_shed_while_other_clients_hold_over_a_quarter_of_the_memory`.
- **Open:** nothing is shed above 15/32, or if the backlog has already filled the sockets, because it then looks like prepared pipelines.

A user's rate limit makes the capacity independent of the machine. These are 20 connections with 8,000 reads per second in total, a capacity of 3,000, and one thread (measured, one run each, load average 40).

| Slowest reply in the ninth second | 0.4.0 | Before | After |
|---|---|---|---|
| No other client | 0.1 s | 0.2 s | Not run |
| The proxy is stopped for 0.7 s in the third second | 0.1 s | 0.1 s | Not run |
| Two unfinished uploads hold 72 MB | 6.7 s, nothing shed | 7.2 s, nothing shed | 0.1 s |
