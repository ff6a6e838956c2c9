# The index of blocked keys was not counted

- **Found by** a tester (a model): 17 MB of `RKV.AWAIT` requests took a server with `--memory 256MiB` to 345 MiB.
- **Cause:** only the bytes of a parked request were charged. Each key also had two copies and two tree nodes, which every recheck rebuilt.
- **Fix:** a request that can block is charged 320 bytes per key, keeps one copy, and is refused above 32 MiB. A recheck leaves the index alone.
- **Test:** `index_of_blocked_keys_counts_as_client_memory`. **Cost:** a command can wait for about 100,000 keys.
