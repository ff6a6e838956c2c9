# ioredis and GLIDE lost updates under `WATCH` at a change of primary

- **Found by** a tester (a model): 7 to 21 acknowledged increments were lost per run of `admin drain`, without an error.
- **Cause:** a watch lives in one connection. After `MOVED` or `TRYAGAIN`, these libraries continue on another connection, where nothing is watched.
- **Fix:** an `EXEC` with watches replies with null instead. Null alone is not enough, because a redirect of the `GET` between `WATCH` and `MULTI` moves the
  library too. So the former primary answers that read as a backup, and a command that it cannot answer gets `TIMEDOUT` once.
- **Limit:** a library that reloads its slot map between `WATCH` and `EXEC`, or reconnects, sends a plain `MULTI` to the new primary. That server sees the same
  bytes as for a transaction without a watch, so no reply can fix it. `docs/clients.md` names the safe alternatives.
- **Tests:** `crates/rushkv-sim/tests/scripts/watches.rs`.
- **Cost:** one table lookup per RESP command. Libraries that handle `MOVED` under `WATCH` correctly can now see that one error.
