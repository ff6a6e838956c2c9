# node-redis reorders concurrent writes at a planned change of primary

- **Found by** a tester (a model): 7 inversions in 7 graceful restarts, with one `RPUSH` per millisecond and no error.
- **Cause,** from the library's source: a redirected write waits for a reload of the slot map, and new ones pass it.
- **Failed attempt:** redirecting only the first write of a slot, and refusing the others for 50 ms. Three runs still had 5 or 6 inversions each, and 27 to 35 errors. Refusing the first one too
  would keep a client that only writes at the former primary for ever, because the library has no periodic reload.
- **Second failed attempt:** `ASK` instead of `MOVED`, which the library follows in order and without a reload. One run had no inversion, against 6, but 1,165 failed writes, against none. The client
  keeps using the former primary until that stops, so every rolling restart would fail requests of all node-redis applications, including those that wait for each reply.
- **Why no server can prevent it without such errors:** the library switches to a new slot map before it repeats a redirected write A, because it first connects to any new servers. A write B of that interval reaches the
  new primary first, and is applied. When A was redirected, B did not exist, so A equalled the write of a client that waits for each reply. When A arrives again, it equals a new write that follows B.
- **Open. Test:** `test_node_redis_keeps_the_order_of_writes_through_a_graceful_stop`, expected to fail.
