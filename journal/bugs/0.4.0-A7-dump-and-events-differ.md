# A `DUMP` aborted Redis, and four keyspace events differed

**Found by** testers (models).

**`DUMP`.** A stream with a string of 16,378 bytes aborted the Redis 7.2 or Valkey 9.0 that restored it. The size after a listpack entry had the length that
only Valkey 9.1.0 to 9.1.2 and Redis 8.8 to 8.10 expect, and the project tests with those. It now has that of the declared format, which
`entry_sizes_have_the_length_that_redis_7_expects` checks. No encoding suits both, so the comparison with Valkey 9.1 omits this one size for streams.

**Events.** They were derived from mutations alone. An `LTRIM` or `XGROUP SETID` without a change had none, a failed `BITFIELD` had one, and a repeated
`HSETEX` reported `hexpired`. `add_implicit_effects` adds what the mutations lack. The comparison of notifications with Valkey has lost its four exemptions.

**Cost.** None without subscribers.

**Open.** A library that repeats `XREAD BLOCK` with `$` after a failover sends a request that equals a new one, so no server can know its start.
The scan of a user with key prefixes repeats a slot after a restart. An encrypted position would fix that, but a cursor has no bits to detect a changed
key, and a wrong position would skip keys.
