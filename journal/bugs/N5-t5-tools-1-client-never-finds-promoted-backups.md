# N5-t5-tools-1: the proxy and the native client never found a promoted backup

- **Found by** a tester (a model). The proxy's only `--address` was drained and removed, and then the server with all primaries died. Every write got `TRYAGAIN`, although the cluster was healthy.
- **Cause:** only seeds and primaries were sources of routes.
- **Fix:** if no unsubscribed seed or primary is responsive, the client subscribes to known backups. The addresses that it shares with later clients include backups too,
  and so do those that `admin backup`, `restore` and `verify` take from the status.
- **Tests:** `backups_supply_routes_if_no_seed_or_primary_does`, `shared_addresses_list_the_primaries_and_then_the_backups` and `serving_servers_include_the_backups_that_are_up`.
  Each failed without the fix. The tester's script passed in three of three runs.
- **Cost:** a client with fewer than three responsive seeds and primaries also keeps connections to backups.
- **Limit:** while four or more seeds and primaries answer pings, the client tries no backup, even if none of them receives new routes.
