# After a stop of both clocks, a write used an expired key

**Found by** a tester (a model), who paused the primary for 3 s like a hypervisor. 2 s after their deadlines, `RPUSH` appended to an expired list and lost its acknowledged item,
`PERSIST` revived a key, and `INCR` continued a counter.

**Cause.** Only a write that starts a TTL waited for the backups' clocks. The other checks of a write read the stopped clock.

**Fix.** A write executes with `is_time_unconfirmed` unless every backup has answered since its arrival. `has_passed`, through which every command reads a deadline, then refuses to say
that a deadline lies ahead. Such a write has had no effect, waits for the shared round trip, and runs again. A deadline that has passed needs no confirmation, because a stop only makes the clock late.

A reviewing tester (a model) then lost an item with a blocked `BLMOVE`, whose arrival preceded the stop. A woken command with a destination now counts as arriving at its wake-up, and keeps its
precedence during the round trip. The waking write has confirmed the time for the awaited keys, so other blocked commands wait for nothing new.

**Tests.** `blocked_move_uses_no_destination_that_has_expired_during_a_stop_of_both_clocks`, `write_uses_no_key_that_has_expired_during_a_stop_of_both_clocks` and `only_a_write_that_depends_on_a_deadline_waits_for_a_round_trip` in the simulator's `held_reads.rs`.

**Cost.** One more round trip, without a sync, for a write to a key or hash with a deadline. Other writes, and an unconditional `SET`, wait for nothing new.
[The round trip of a write with a TTL](../ttl-round-trip.md#writes-that-meet-a-deadline) has the numbers, and the designs without it.
