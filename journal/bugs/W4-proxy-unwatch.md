# `UNWATCH` through the proxy did nothing

- **Found by** a tester (a model). A pooled connection of redis-py failed every later transaction.
- **Cause:** `UNWATCH` is an executable command without keys, so `start_command` returned before its arm. No proxy test sent it.
- **Fix:** the watches end on the path that executes it.
- **Test:** `unwatch_ends_the_watches_of_a_connection`. **Cost:** none.
