# A scan started again after the upgrade of its proxy

- **Found by** a tester (a model): it returned 4,502 keys for 3,000.
- **Cause:** at the start of a partition, a cursor of 0.2.0 has only that partition, in its high bits. The proxy ignored those.
- **Fix:** the scan continues at that partition. It has no cost.
- **Test:** `cursor_of_a_proxy_of_release_0_2_continues_at_its_partition`.
