# The dead letter of a large pop exceeds the limits of a server with little memory

- **Found by** a developer (a model), in a review of the fix for [long keys](0.5.0-pop-of-a-long-key-has-no-dead-letter.md). The undelivered items were in neither the queue nor a dead letter, and nothing was logged.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 400 items of 40 KB under a key of 60 KB, with `--memory 256MiB` | The limit of a pop assumed a write of 48 MiB, but a server may admit only 33 MiB | One limit of 31 MiB, which counts the repeated name | `blocking_pop_is_refused_if_its_dead_letter_would_exceed_a_write_with_its_long_key` |
| A second pop of 250,000 items, with `--memory 128MiB` on a busy machine | `HSET` looked up each field in the hash of the first pop, and `RKV.ABANDON` timed out | Over 4,096 items go to the first numbered hash that is absent, which needs no lookup | `large_dead_letter_gets_its_own_hash_without_reading_fields` |
| Only in a unit test: 225,000 members with a version and an epoch of 19 digits | The abandoned receipt repeats each field name, and counted toward the limit | It is exempt, like an open receipt | `dead_letter_with_the_longest_field_names_fits_in_the_lowest_write_limit` |

A primary now logs a refused abandonment, once until its partition has no open receipt. That was checked by hand, with a receipt that the former build had written.

**Cost.** A pop with a long key needs a lower `COUNT`, and a queue can have more hashes of dead letters.

**Not changed.** A confirmation or release that arrives after the abandonment still looks up each field before it deletes the dead letter. If that times out, the dead letter stays.

**A wrong guess.** A restarted server was suspected of sending routes before its feature version, so that pops would get no receipt. It refuses the native handshake until it has a map, and adopts the version with that map.
