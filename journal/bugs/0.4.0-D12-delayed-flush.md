# An uncertain flush deletes a later write, and a read passes a logged one

- **Found by** three testers (models), after a step of the wall clocks or with one wrong clock, and with both backups frozen.
- **Cause:** only a wall clock deadline stopped a delayed flush, and the primary did not count a logged flush as uncertain.
- **Fix:** a flush needs the challenge of a forwarded write, and holds its partition meanwhile. Reads observe it once it is logged. See `../write-fence.md`.
- **Tests:** `uncertain_flush_does_not_take_effect_after_a_later_command_under_any_wall_clock`, `read_waits_for_a_logged_uncertain_flush`, and the last phase of the swarm with the planted bugs `flush_needs_no_challenge` and `closed_client_confirms_its_flush`.
- **Cost:** one round trip. `delayed_attempt_of_a_forwarded_flush_deletes_no_later_write` therefore delays by 600 ms instead of 900; its later attempts still arrive after the reply. The challenge needs feature version 2.
- **Also** a flush whose client closed while its server was frozen for 400 ms deleted a later write. That server cannot date the close, so it counts from its previous turn. The flush of a half-closed connection therefore fails if its partition had a write in about that time. Test: `flush_of_a_client_that_closed_during_a_short_freeze_deletes_no_later_write`.
