# A delivered item became a dead letter if its client closed while a second pop waited

- **Found by** two testers (models), at a server, in 27 of 40 rounds. An operator who requeues such an item causes a duplicate.
- **Cause:** the close ends the second pop, whose error provokes a reset. That arrived before the next check of the acknowledged bytes, and a reset connection confirms nothing.
- **Fix:** the end of the input checks them, like every other input.
- **Test:** `test_client_that_closes_while_its_second_pop_waits_leaves_no_dead_letter`.
