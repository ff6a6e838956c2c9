# A removed server stopped the managers of a rolled-back cluster

- **Found by** a tester (a model), in the review of the fix for outdated managers, which had caused it.
- **Symptom:** the managers and three of four servers return to cold copies and serve new writes. The fourth is removed, and then starts with its later disk.
  It stopped the managers instead of exiting. After the advised rebuild, 6 of 8 partitions did not serve.
- **Cause:** the server compared the map with its logs before it checked its own removal.
- **Fix:** a server that the map lists as removed does not report that map as outdated, and exits.
- **Test:** `removed_server_exits_although_its_log_is_later_than_the_map`. The tester's script passes.
- **Open** if that server was not removed. Its map and logs look the same as with outdated managers, so no fix was attempted. The rebuild prefers its logs, and those partitions wait for `--accept-data-loss`.
  There is no expected failure, because the simulator's oracles reject managers that continue from an earlier revision.
- **Review** (a model): no existing test changed. On real processes the removed server exits, and outdated managers can still be rebuilt without loss.
