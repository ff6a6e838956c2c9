# A close without reading drops a write that waits for a round trip

- **Found by** a tester (a model): `PING`, `GET`, `SET` and an immediate close applied 3 of 50 writes, and 50 of 50 on a busy primary with a lease.
- **Cause:** the reply to `PING` causes a reset, which drops the parked requests. Reads and writes with a TTL are now always parked for a round trip.
- **Open.** No such write was acknowledged. A fix has to keep the state of a reset connection until its requests have run, and was not attempted.
- **Test:** `known_issue_close_before_a_reply_drops_a_write_that_waits_for_a_round_trip`.
