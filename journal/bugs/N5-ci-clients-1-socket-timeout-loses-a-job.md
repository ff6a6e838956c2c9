# A huey worker of `tests/libraries` lost a job at its socket timeout

- **Found by** a fixer (a model), in 1 of 17 runs at a load average above 100: `test_standalone_clients_through_the_proxy` got no result for a job of its third round.
- **Cause:** the test. Its workers send `BRPOP` without a timeout, but redis-py 8 has a default `socket_timeout` of 5 s. It then closes the connection and repeats the command.
  A pop that has started by then loses its job, as the docs say of any lost connection.
- **Evidence:** the failed run left no trace of the timeout. With log writes of 1 s around that moment, 3 of 7 runs failed in the same way.
- **Fix:** the queue's client has `socket_timeout=None`, so one `BRPOP` spans the whole failover. The other clients keep their defaults. docs/guide/proxy.md names the setting.
- **Test:** none of 6 runs with those log writes failed. Through 20 killed primaries and random pauses, each of 49,600 jobs ran exactly once.
- **Cost:** none.

## Review

By a model that did not write the change. **The old test required more than is promised:** a plain pop can be lost with its connection. The new one is stricter about one pop that spans a failover, but no longer runs huey with the defaults of redis-py.
Those defaults can lose a job, so that is now a known issue, which `known_issue_socket_timeout_during_the_commit_of_a_pop_loses_the_element` shows without the proxy.
No fix was attempted: RESP has no acknowledgement of a reply, so a server that returned the item to its list could deliver it twice.
