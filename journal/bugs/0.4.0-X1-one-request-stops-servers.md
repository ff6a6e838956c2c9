# One argument, cursor or setting stopped a process

**Found by** three testers (models).

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| `XPENDING` with a consumer name of 300 KB on uncached data | The name became the bound of a load, which the cache stores | `CacheView` truncates every bound, which replaces the special case of `BYLEX`. A mutation with too long a name fails its request | `no_single_long_argument_on_uncached_keys_makes_a_command_panic` |
| A feed cursor inside a fragmented write | The reader took the missing first fragment for damage | Such a cursor is `Diverged`, in memory and in the retained log, also for transfers | `feed_cursor_at_any_version_stops_no_server` |
| `call_timeout = Duration::MAX` | Unchecked sums | The client limits its timeouts to a year | `maximum_timeouts_do_not_overflow` |
| A SIGSEGV on a compaction thread, once, under injected disk errors | Probably `exit` after a failed start, which runs RocksDB's static destructors beside its threads | Every failure ends with `_exit` | None: it was not reproduced |

The random test of extreme arguments missed the first one, because its streams were empty or strings, and because it replaces several arguments at
once. It now fills a stream, and a second test replaces each argument of each form of a command alone.

**Cost.** One comparison per lookup, bound and element write.
