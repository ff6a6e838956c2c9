# N3-t-core-5: `PTTL` was too long if the manager confirmed the read

- **Found by** a tester, a model. An idle primary's clocks ran 8% slow for 30 s, and both backups paused. `PTTL` returned 6,150 ms for a key with 4,030 ms left.
- **Cause:** without votes, the range follows the local clock and stays narrow. The manager's confirmation of a read compares no clock.
- **Fix:** a result that depends on a remaining TTL waits unless, in the last second, a peer's clock was sampled or that of a manager on another host agreed. A backup leaves it to the primary.
- **Test:** `idle_primary_reports_a_ttl_without_its_backups_only_if_the_manager_agrees_with_its_clock`.
- **Cost:** while all peers of a primary are frozen and the manager leader runs on its host, `TTL` waits and then gets `TRYAGAIN`. Other reads continue.
