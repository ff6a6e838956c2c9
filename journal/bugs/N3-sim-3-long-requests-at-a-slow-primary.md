# Long requests queue up at a primary with a slow link

- **Found by** outage swarm seed 951014572, and diagnosed by a model. With a delay of 104 ms at the primary, the write of the availability check got no reply in 10 s (9 of 200 latency seeds).
- **Cause:** the partition serves, and the earlier faults of its backups do not block it. The plan sets `max_failure_timeout` to 400 ms, below which no link counts as slow, so the primary keeps its role.
  The plan also lowers the work limit to 16, which makes small requests long. Before each long request, the reads that have arrived get their confirmation, which takes one round trip of 210 ms.
  An exclusive write takes a second one to commit. The queue advances steadily, but at 2.4 to 4.8 requests per second, while the clients may have 40 in flight.
- **Open.** Two changes were considered, and neither was built. Replacing a primary whose round trip is below the configured timeout would evict the distant members for which an operator raises it.
  Starting a long request before those confirmations would let it starve the reads.
- **Test:** `known_issue_primary_with_a_delay_below_the_timeout_keeps_its_role`.
