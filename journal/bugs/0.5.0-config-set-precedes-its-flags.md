# A write right after `CONFIG SET notify-keyspace-events` at a server has no event

- **Found by** a tester (a model), at the proxy, where it was fixed first.
- **Cause:** the server replied before its hub had sent the flags to the primaries.
- **Fix:** as at the proxy, the reply waits for their acknowledgments, and the connection executes nothing behind it. A primary that is silent for 1 s counts as failed, as for `SUBSCRIBE`.
- **Test:** `write_right_after_config_set_at_a_server_has_its_event`, formerly an expected failure.
- **Cost:** one round trip, if the server has subscribers.
