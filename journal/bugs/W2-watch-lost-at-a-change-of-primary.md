# ioredis and GLIDE lost updates under `WATCH` at a change of primary

- **Found by** a tester (a model): 7 to 21 acknowledged increments were lost per run of `admin drain`, without an error.
- **Cause:** a watch lives in one connection. After `MOVED` or `TRYAGAIN`, these libraries continue on another connection, where nothing is watched.
- **Fix:** an `EXEC` with watches replies with null instead. Null alone is not enough, because a redirect of the `GET` between `WATCH` and `MULTI` moves the
  library too. So the former primary answers that read as a backup, and a command that it cannot answer gets `TIMEDOUT` once.
- **Two more paths:** the script still lost 1 of 6,934 increments. A periodic reload of the slot map also moves the library, so a planned change now waits for the open
  transactions and holds new ones. Then one of six runs lost 3 increments. A trace showed that ioredis had loaded a map that still lacked the new primary, and had closed its watching connection.
  A server that has just entered the map therefore holds `WATCH` for 100 ms, and refuses it if the input ends meanwhile.
- **Limit:** after a failover, or in a transaction of over 100 ms, a library that reloads its slot map or reconnects before `EXEC` sends a plain `MULTI` to the new primary. That server sees the same
  bytes as for a transaction without a watch, so no reply can fix it. `docs/guide/clients.md` names the safe alternatives.
- **Tests:** `crates/rushkv-sim/tests/scripts/watches.rs`.
- **Cost:** one table lookup per RESP command. A planned change takes up to 100 ms longer, and `WATCH` can wait for 250 ms. Libraries that handle `MOVED` under `WATCH` correctly can now see that one error.

## Notices of open watches

That limit holds only while the new primary knows nothing of the watch. A server now announces each open watch of ioredis, iovalkey and GLIDE to the members of its partition
(`watch_notices.rs`). While a slot has such a notice, each connection of these libraries gets `UNCERTAIN` for one write transaction without a watch.

- **Rejected:** null instead of the error, which a program without `WATCH` would not check. Refusing after every change of primary, which would fail programs that never watch.
- **Tests:** `transaction_that_follows_a_new_primary_without_its_watch_is_refused_once`, `transaction_that_follows_a_reconnect_...`, `watch_that_has_ended_causes_no_refusal`.
- **Still open:** libraries without a name, an `EXEC` over 60 s after the loss, a repeated `EXEC` whose null reply was lost, and a new primary that received no notice.
- **Cost:** two frames per backup and watched transaction. A plain transaction of these libraries can wait 100 ms and fail once, if another client has lost a watch in its slot or closed with one open.
- **Measured** once, with ioredis transactions of 150 ms through two kills, two freezes and two drains: 23 of 379 increments were lost before, and none of 338 now, with 32 errors.
