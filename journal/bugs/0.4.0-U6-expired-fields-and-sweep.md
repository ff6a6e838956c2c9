# Expired data stalled requests, or stayed

**Found by** testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One `HGET` after 16,000 fields had expired held the event loop for up to 266 ms | A field cost one unit of work, but three mutations | It costs 48, so a job purges more than about 300. The longest `PING` took 4 ms (measured) | `a_job_purges_thousands_of_cached_fields` |
| A script or transaction never got past 200,000 expired fields | Its refusal discarded the purge | The purge of its declared keys is logged alone | `repeated_reads_delete_any_number_of_expired_fields` |
| A blocked `XREADGROUP` missed the expiry of its stream | Only write commands woke it | Its recheck, once per second, looks at the cached header | `blocked_consumer_fails_when_its_group_ends` |
| Frequent changes of primary kept the sweep from the last keys | Each promotion started at the first key | A pass of over 40 steps starts at a random fraction of the stored bytes | `the_sweep_reaches_all_keys_if_promotions_are_more_frequent_than_passes` |
| A full disk refused `HEXPIRE`, `HGETEX`, `BITFIELD GET`, `XGROUP DESTROY` and `PUBLISH` | The list of names lacked them | They are listed, two of them by their arguments | `the_subcommand_decides_for_groups_and_bit_fields` |

**Cost.** A blocked consumer whose stream was evicted loads it again. `HEXPIRE` adds two small elements per field to a full disk.

**Open.** A pass still reads at most 5,000 keys or 2.5 MB per second and server. A higher rate takes reads from clients. The fix is an index of deadlines,
which is a new stored format. Without it, `expired` events are also late after a change of primary. Both were [reduced later](0.4.0-U7-slow-sweep-and-late-events.md).

**`RKV.ONCE` of a script** was missed, as a reviewing tester (a model) found. It stored "repeat the request" as the reply of its id, so no purge continued. That error
now passes the record, like `NOSCRIPT`, at no cost. `repeated_reads_delete_any_number_of_expired_fields` has the case.
