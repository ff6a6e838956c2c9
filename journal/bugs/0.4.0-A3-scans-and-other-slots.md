# Scans and counts pass an uncertain write, and a large one blocks reads of other keys

- **Found by** a tester (a model), with both backups frozen.
- **Cause:** reads followed an uncertain write by observing the uncommitted writes of its whole partition. A scan or a count cannot observe them, and a large one cannot be observed at all.
- **Fix:** uncertain writes are recorded by slot. Only reads of that slot observe them, and a scan or a count waits for those that were uncertain at its arrival.
- **Test:** `count_and_scan_wait_for_an_uncertain_write_but_a_read_of_another_slot_does_not`.
- **Cost:** a scan or a count waits up to 25 ms longer behind a forwarded write. Other keys in the slot of a large uncertain write still wait.
