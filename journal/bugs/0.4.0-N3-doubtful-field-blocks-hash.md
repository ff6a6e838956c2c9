# One doubtful field blocked its whole hash

**Found by** a tester (a model). After a step of all clocks by 30 s, `HGET`, `HSET` and `HINCRBY` of persistent fields got `TRYAGAIN`, because another field expired within that interval.

**Cause.** `get_header` checks the earliest deadline of a hash for every command.

**Fix.** The commands that only get, set or delete named fields open the hash with `open_hash_fields`. If the header is doubtful, it checks the deadlines of the key and of those fields instead.
The key's deadline includes that of its last field. Such writes to persistent fields also need no [confirmation of the time](0.4.0-N1-write-after-clock-stop.md).
The commands that set or report deadlines of fields still wait for the whole hash.

**Test.** `doubtful_field_delays_only_requests_that_depend_on_it` in `doubtful_time.rs` of the commands.

**Cost.** A lookup of each named field's deadline, only where the command used to wait.
