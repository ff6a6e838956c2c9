# A duplicate shard boundary deleted a field and aborted all servers

- **Found by** a tester (a model), by reading `balance_shards`, and then shown with `SET`, `HSET` and `DEL` on three real servers.
- **Symptom:** an acknowledged field was missing on all replicas, which then aborted together; in one variant at every start.
- **Cause:** RocksDB reports the exclusive end of a range deletion as a table's last key, so two adjacent tables could yield one boundary twice. The writer then deleted that key in a
  second table, and the garbage ledger divided by the zero shards between the two.
- **Fix:** duplicates are dropped, and strict order is asserted. Boundaries are not stored, so nothing needs a migration: a directory that 5d6e683 left in its crash loop opened, verified and backed up.
- **Lost fields** cannot be restored. On a directory where 5d6e683 had lost one, `admin backup` named the key, `HSCAN` returned the other fields, and `DEL` and a rewrite repaired it. `HSET` alone left the count wrong.
- **Tests:** `tables_with_the_same_last_key_make_one_boundary`, and [the model test](T1-engine-model-test.md). **Cost:** none.
