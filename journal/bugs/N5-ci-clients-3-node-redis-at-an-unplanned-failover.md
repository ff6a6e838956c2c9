# An unplanned failover could fail the node-redis tests

- **Found by** a tester (a model), in [6 of 209 runs with pauses](N4-r-stock-2-former-primary-answers-pipelined-reads.md): concurrent requests failed with `Disconnects client`.
- **Cause:** the tests assumed that no server leaves the slot map by itself. The library's behavior is a known issue, and stays open.
- **Fix:** two checks accept this error, each only with evidence of its trigger. No timeout or workload changed.
  - `node-redis.mjs` repeats one of its initial `SET` or `GET` requests if a server has left the library's slot map during that request. It still compares all values.
  - `test_concurrent_requests_of_node_redis_survive_a_graceful_stop` reports a skip if that is the only error, and the manager has logged a failover or handover from a server that the test did not stop.
- **Test:** with a server frozen until it left the map, the old program failed in 5 of 5 runs, and the new one in none of 10. With a destroyed connection to a listed server, the new one fails in 5 of 5.
  Under pauses, the graceful stop failed in 3 of 37 runs before. Of 90 runs afterwards, none failed, and one was skipped.
- **Cost:** a skipped run does not check the graceful stop. A failover from the stopped server can still fail the test, because it looks like a missing handover.

## Review

By a model that did not write the change. **The old tests were wrong. The new ones are slightly weaker,** because they accept the known issue after an unplanned change of primary, whatever caused that.
Without the empty slot range for node-redis, the test of the graceful stop failed in 3 of 8 runs, and skipped none. The original failed in 2 of 4 runs on the build before that fix.
