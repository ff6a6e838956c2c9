# The last check of the promises of 0.5.0

Three testers (models) that had not written the code checked b576da35, and four more checked the fixes that followed. The ids are those of the list of promises that was drawn from the manual of 0.4.0.
Their machine had a load average of 30 to 90, so they checked no bound tighter than the 10 s, and some raised the eviction timeouts. Many promises were checked only in part, and most directed scenarios ran once.

| Check | Extent | Promises |
|---|---|---|
| Recorded histories, with a checker of their own that detects 32 planted violations | About 2 million operations under 41 kinds of fault, at primaries, backups and two proxies | B2-7, B9, B10, CORE-1-5, CORE-7, READ-1, 2, 5, TTL-1-3, 6, FIELD-1, CMD-1-5, CONN-1-6, 11-14, PROXY-1, 2, 4-7, RETURN-1, 2, 4, NATIVE-1, 2, 6 (through the proxy), STREAM-1, PUBSUB-1, 2, FEED-1, 2, 4, LUA-1, 4, MGR-2, 5, OPS-1-3, STOR-4 |
| Stock libraries with TLS and users under faults, and comparisons with Valkey | ioredis, node-redis, GLIDE and redis-py; 25,000 commands | STOCK-1, STREAM-2, PUBSUB-4, 5, 7, LUA-3, 5, SEC-2, 3, PROXY-8, 9, CONN-8, OVERLOAD-2, CORE-6 |
| The operator's tools, by the manual alone | With TLS, users, 2,048 partitions and faults: the restore of an inbox and of a cluster, a switchover, a promotion and a failback, each exact | BACKUP-1-4, ARCHIVE-1-5, STANDBY-2-7, FEED-6, STREAM-5, IMPORT-1, 2, 4, OPS-4, 5, UPG-1, UPGRADE-1, 2, MGR-6, 7, 10, HISTORY-1, STOR-8, 10, ID-1-4, MON-1, 3 |

The histories had no loss and no wrong answer. The last one ran on the final product code: 450,764 operations, 60 faults and a longest outage of 3.6 s. The directed checks found 14 bugs, and the testers of the fixes 12 more, most of which those fixes had caused. Each is in [bugs/](bugs), and the [README](../README.md#known-issues) lists those that remain.

## Not checked by these testers

Only the project's own tests and earlier testers cover B1, B8, B11-14, CORE-8-12, READ-3, 4, 6, TTL-4, 5, FIELD-2, MGR-1, 3, 4, 9, HISTORY-2-6, STOR-1-3, 5-7, 9, CMD-6, 7, STREAM-3, 4, PUBSUB-3, 6, LUA-2, CONN-7, 9, 10, 15,
RETURN-3, NATIVE-3-5, PROXY-3, 10, STOCK-2, 3, OVERLOAD-1, 3-5, FEED-3, 5, 7, ARCHIVE-6, STANDBY-1, IMPORT-3, 5, BACKUP-5, OPS-6-8, UPG-2, UPGRADE-3, SEC-1, 4, 5, 7, 8 and MON-2, 4-8.

The histories lack power loss, stopped monotonic clocks, network delay and the Rust API. Nobody has run Jedis, Lettuce or go-redis on this release.

## Leads

- A restore without `--time` into another cluster may ignore an interrupted restore at the archive's end, and a full store may stop the pruning (both by reading).
- A backup may include the reserved keys of a running restore, and the receipt of an expired queue as a dead letter (both by reading).
- A large write at the proxy that over 4 KiB of reads follow behind a `WAIT` counts as a bulk load, and so has no deadline. It overwrote a later write in 3 of 3 runs, which the known issues cover.
- A switchover of 2,048 partitions under faults took 36 to 52 s at a load average of 70, and the status sometimes stayed unhealthy for 12 s after a fault.
- A half-closed pipeline of `WATCH`, `MULTI` and `EXEC` counts as a lost watch, although it has executed.
