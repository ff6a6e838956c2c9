# An import refused template hashes, and omitted idle consumers

- **Found by** model testers.
- **Causes:** Redis 8.10 has added the opcode 242 and the types 29 to 32. Valkey 9.1 replicates no consumer that `XREADGROUP`, `XCLAIM` or `XAUTOCLAIM` creates without an entry, and Redis 8.8 none of the last two.
- **Fix:** the reader expands templates to plain hashes. The comparison of a stream creates its consumers without pending entries.
- **Tests:** `reads_each_encoding_of_a_hash_with_a_template`, `live_import_has_the_consumers_that_have_received_no_entry`. Only type 30 is tested with bytes that Redis has saved. The others follow the
  descriptions of independent readers, because no Redis 8.10 was available.
- **Cost:** one write per idle consumer and comparison.
- **Open:** later types have an unknown size, so they cannot be skipped (`known_issue_type_after_redis_8_10_makes_a_file_unreadable`).
