# A restore reuses no version

**Problem.** A key's version was that of its log entry, and a restored cluster starts its logs at 1. A version that a client had read before the restore could match an
unrelated write, so `RKV.IFVERSION` overwrote a value that the client had never seen. The manual only said to discard such versions.

| Option | Result |
|---|---|
| Start above the manifest's highest version | The first proposal, and wrong: clients mostly hold versions from after the backup, which the manifest does not know |
| Start the log itself at a higher version | The default entry id means "no data" throughout replication, and a restore may target a cluster that has a log |
| Give every new cluster a random or time-based offset | Needs no command, but costs about 5 bytes per key and 8 per entry in all clusters, and does not cover an older target |
| Add an offset from the map when replies are written | A server with an older map would report other versions than its peers |
| Add it only in `RKV.VERSION` and `RKV.IFVERSION` | The version in a native reply would no longer match them |
| **Keep an offset in the partition's replicated state, and set it with `RKV.ADVANCE`** | Linearizable like any write. Clusters that were never restored keep payload format 2 |

`RKV.ADVANCE` lets the versions continue at the current time in microseconds. That exceeds every version of every cluster, by induction, unless a partition averages a million
entries per second or the clocks are wrong. It stays below 2^53 until the year 2255, so Lua and JavaScript hold it exactly. It takes no target value, so any writer may send it, and
none can exhaust the range.

The versions that stand for an absent key remain log versions. They prove only that the key is absent now and has not been deleted since.

A restore no longer relies on that clock: see [incomplete histories](incomplete-histories.md).

**Limit.** Payload format 3 needs feature version 1. A restore into a cluster whose upgrade is not finalized is refused. The first version only warned, which a reviewer (a model) rejected.

**Test.** `restored_cluster_reuses_no_version_of_its_source`. The simulator does not restore backups, so it never sets an offset.
