# Scans of all servers while primaries move

**Problem.** redis-py's `scan_iter` returned 25,004 of 50,000 keys after a pause of one server for 0.5 s, without an error. Each server scanned what it led at
that moment. A key is missed in three ways:

1. Its partition moves to a server whose cursor has passed it.
2. It moves to a server whose scan has ended, before the scan of the former primary starts. node-redis scans one server after another.
3. It moves to a server that the client does not know. A server without primaries is absent from `CLUSTER SLOTS`, and a client reloads the map only after `MOVED`.

In cases 2 and 3 no cursor exists that could carry anything, and the server does not know when the client's whole scan began.

## Options

| Option | Outcome |
|---|---|
| A revision in the cursor, and an error when the primaries have changed | Covers case 1 only. A scan of hours would never finish on a large cluster |
| An error for some minutes after each move | Scans would be unavailable after every restart |
| One error per connection | Pools and lazy connections miss it. redis-py and redis-rs repeat `TRYAGAIN` on the same server, which hides it. In case 3 the next scan is wrong again |
| A fixed scan owner per partition, or one server for everything | The owner can lose all slots, which is case 3 again |
| The new primary says whether a scan has passed it, to avoid duplicates | It cannot tell clients apart, and forgets at a restart. After a server's return, case 3 needs the duplicates anyway |
| The former primary reads its own backup replica | Not linearizable, and the replica may be gone |
| The former primary also covers what it has lost, through the new primary | Chosen |

`SCAN` may return a key twice, so too much coverage costs only time. A connection that is older than the scan gives a sure lower bound of its start: the end of its
previous scan. For a newer one, the bound is an assumed 10 minutes. The cursor carries the bound as a map revision, which survives a restart of the server. It has 17 bits,
so a bound older than 65,535 revisions becomes "everything".

Measured once with redis-py, 50,000 keys, four servers and 256 partitions. Each scan paused another server for 0.5 s after its 15,000th key:

| Scan | Distinct keys at e7d3e26 | Distinct keys now | Keys returned now | Seconds, before and now |
|---|---|---|---|---|
| No pause | 50,000 | 50,000 | 50,000 | 0.36, 0.31 |
| First pause | 49,618 | 50,000 | 61,384 | 0.79, 1.04 |
| Second pause | 46,998 | 50,000 | 79,455 | 0.76, 1.22 |
| Third pause | 42,968 | 50,000 | 102,451 | 0.81, 1.41 |

The duplicates are the partitions that moved within the window, here most of a small cluster.

## `DBSIZE` and `FLUSHALL`

A count cannot overlap, and a forwarded flush that the network duplicates would delete later writes. Both therefore fail. The error for a recent move is `UNCERTAIN`,
because redis-rs repeats a retryable one on that server alone. The error for an outdated map is `CLUSTERDOWN`, after which redis-py reloads the map and starts again on
all servers. A library that only repeats it on the same server still misses the unknown one. `DBSIZE` through the proxy has no such gap.

`bug-W3-scans-miss-keys.md` replaced the revision in the cursor by a saved plan, and covers servers that leave the slot map.

## A partition that a scan has begun

Swarm seed 514462 ended a scan in the middle of a partition. The server covered that partition only because it had lost it to a server
that the client did not know, and that ceased to hold between two pages. A cursor within a partition now covers the rest of it.
