# The forwarded write of a closed connection overwrites a later one

- **Found by** a tester (a model): 7 to 10 of 10 rounds without a fault, at a round trip of 20 ms between the servers.
- **Cause:** the forwarder answered challenges for 700 ms after its client had closed.
- **Fix:** the challenge states how long the slot has had no write. The forwarder abandons the write unless the close is more recent.
- **Test:** `forwarded_write_of_a_closed_connection_is_applied_only_if_its_slot_has_no_later_write`.
- **Cost:** such a write is dropped after a write of any key of its slot, and always before feature version 2.
- **Rejected:** abandoning it at each close, which drops the writes of all clients that send and close.
