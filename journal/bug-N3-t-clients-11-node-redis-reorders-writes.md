# node-redis reorders concurrent writes at a planned change of primary

- **Found by** a tester (a model): 7 inversions in 7 graceful restarts, with one `RPUSH` per millisecond and no error.
- **Cause** (inferred): a redirected write waits for a reload of the slot map, and new ones pass it.
- **Failed attempt:** redirecting only the first write of a slot, and refusing the others for 50 ms. Three runs still had 5 or 6 inversions each, and 27 to 35 errors. Refusing the first one too
  would keep a client that only writes at the former primary for ever, because the library has no periodic reload.
- **Open. Test:** `test_node_redis_keeps_the_order_of_writes_through_a_graceful_stop`, expected to fail.
