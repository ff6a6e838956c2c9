# A close without reading drops a write that waits for a round trip

- **Found by** a tester (a model): `PING`, `GET`, `SET` and an immediate close applied 3 of 50 writes, and 50 of 50 on a busy primary with a lease.
- **Cause:** the reply to `PING` causes a reset, which drops the parked requests. Reads and writes with a TTL are now always parked for a round trip.
- **Fix:** a reset ends the input like a FIN. The connection keeps its state until its requests have run, for at most `late_write_timeout`, and its replies are discarded.
  No blocking pop starts, because its client is known to be gone (L13).
- **Rejected:** the age that a half-close uses. It excludes the time in which the client did not read, so a reset would have released writes of any age (L14).
  After a reset, a write counts its whole time since its arrival.
- **Tests:** `close_before_a_reply_keeps_a_write_that_waits_for_a_round_trip`, which was the test of the known issue. `blocking_pop_of_a_reset_connection_takes_no_element` and
  `write_behind_unread_replies_does_not_start_after_a_late_reset` guard L13 and L14.
- **Cost:** 8 bytes per parked request. The reads of a reset connection run for up to 700 ms longer.
