# The started write of a closed proxy client overwrote a later one

- **Found by** a tester (a model), in two ways. After a stall of the servers of 1.1 s, the closed client's `SET` won in 9 of 10 rounds, which was a regression of the write deadlines. Behind slow commands of its slot, it won in every round, in 0.4.0 too.
- **Cause:** the proxy checked such a write only when it parsed it. It could send it much later, or again after the primary had refused it as late.
- **Fix:** a connection whose client has left publishes the hash keys of its unfinished writes. Another connection that writes one of those starts no call until they have finished, or its reply timeout has elapsed. After a reset, they stay published until the calls end.
- **Test:** `write_waits_for_the_started_write_of_a_client_that_has_left`.
- **Two regressions,** found by another tester (a model). Clients that wrote one key and closed formed a chain of waits, so a sixth of them timed out; a client that has left now waits for no other
  (`writes_of_clients_that_have_left_do_not_wait_for_each_other`). And a half-closed client that read late blocked its keys without end; its writes are now withdrawn while its socket takes no output
  (`client_that_ends_its_input_and_reads_late_delays_no_other_write`).
- **Cost:** 16 bytes per unanswered written key, and one atomic load per write. While any closed client has an unfinished write, each write takes a lock. A waiting connection delays its other requests too, and polls every millisecond. Behind over 1.5 s of the closed client's scripts, the later write gets `TIMEDOUT`, whereas a server would refuse the earlier one.
- **Rejected,** by reasoning: a check before each attempt, which the native client would have to make, and which misses an attempt that the server has queued. A wait per slot, with which the end of a bulk load would delay all clients.
- **Open:** the README lists the cases. The tester showed one: 200,000 written keys replace the record by which an unstarted write is refused. Refusing on a replaced record would fail the end of each half-closed bulk load at a busy proxy.
