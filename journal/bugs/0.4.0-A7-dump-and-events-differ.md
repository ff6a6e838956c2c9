# A `DUMP` aborted Redis, and four keyspace events differed

**Found by** testers (models).

**`DUMP`.** A stream with a string of 16,378 bytes aborted the Redis 7.2 or Valkey 9.0 that restored it. The size after a listpack entry had the length that
only Valkey 9.1.0 to 9.1.2 and Redis 8.8 to 8.10 expect, and the project tests with those. The first fix wrote the older form, and a reviewing tester (a model) showed
that this aborts those newer versions instead.

No encoding suits both. A string of that length has only one tag, and the two readers decode the same bytes backwards from different ends, so one needs
`0x7f` where the other needs 0. `DUMP` therefore refuses a stream with such a string, and names its length. `RESTORE` accepts both forms. The comparison with Valkey
has the size again, and requires the refusal for exactly those streams. The cost is that such a stream cannot be moved with `DUMP`, even between RushKV clusters.

**Events.** They were derived from mutations alone. An `LTRIM` or `XGROUP SETID` without a change had none, a failed `BITFIELD` had one, and a repeated
`HSETEX` reported `hexpired`. `add_implicit_effects` adds what the mutations lack. The comparison of notifications with Valkey has lost its four exemptions.

**Cost.** None without subscribers.

**Open.** A library that repeats `XREAD BLOCK` with `$` after a failover sends a request that equals a new one, so no server can know its start.
The scan of a user with key prefixes repeats a slot after a restart. An encrypted position would fix that, but a cursor has no bits to detect a changed
key, and a wrong position would skip keys.
