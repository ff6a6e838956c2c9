# K30: the simulator excused any late expiry after a stop and a jump

A reviewer, a model, found it by reading. One stop of a monotonic clock and one jump of a wall clock, anywhere in a plan, let every key expire an hour late for the rest of the run.

The check is strict again. A TTL may end late only if its write was logged by a primary that compared exactly two disagreeing clocks (`replication_write_with_tied_clocks`), within 2 s of a
jump ahead, and only by the size of that jump. This is the limit that `docs/reference/clocks.md` states. Unlike before, it applies to plans without a stop too, because a tie now
counts TTLs from the later clock (`bug-L15-keys-expire-early.md`). `one_of_two_clocks_that_jumps_ahead_changes_no_ttl_once_the_manager_has_answered` checks that the manager ends it.
