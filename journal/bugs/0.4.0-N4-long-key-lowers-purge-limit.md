# A long key lowered the limit of a purge

**Found by** a tester (a model). With a key of 1,000 bytes and 30,000 expired fields, `HGET` of a persistent field failed five times, far below the documented limit.

**Cause.** One write deletes 16 MiB at most, and each of a field's three deletions repeats the key. A command failed unless its purge was complete.

**Fix, in part.** After its purge, a command on named fields runs if none of them has expired, as [in a doubt](0.4.0-N3-doubtful-field-blocks-hash.md).

**Open.** A command on the whole hash, or on a field that awaits its deletion, still fails until a repetition or the sweep has finished the purge. The server could repeat it, but has no
outcome for a write without a reply, and the exactly-once record and batches would each need one. That was not built.

**Tests.** `unexpired_field_is_usable_while_a_purge_is_incomplete`, and `known_issue_long_key_lowers_the_purge_limit_for_a_command_on_the_whole_hash` for the rest.
