# A6: the change feed merges pipelined writes

**Found by** a tester (a model): 22 writes through the proxy gave 2 events with one version, and a pushed item never appeared.

**Cause.** The proxy and the native client send the consecutive commands of a slot as one batch, which is one log entry with one exactly-once record.

| Option | Verdict |
|---|---|
| One write per batch, as for forwarded requests | 32 writes of a slot per round trip instead of 4,096, for every cluster with an archive |
| Separate events under one version | A consumer that skips the versions that it has seen would drop the later ones, and keep a stale value |
| One entry per write | A failover could commit a part of the batch without its record |
| **Separators in the one entry, and an empty entry before it for each further write** | Chosen. Each write has a version of its own, also in its keys, and the batch stays atomic |

A separator is the deletion of a hidden key that never exists, so release 0.4.0 applies such an entry, and no feature version is needed. A batch that runs in a job ends before its second write,
because the version of a job's write is fixed in advance.

The archive still reads the entry as one write. A checkpoint can end at one of the empty entries, and a replay from that snapshot would skip a write with that version.

**Cost.** While the log is retained, each further write of a batch adds an empty entry and four bytes.

**Not fixed.** Without a retained log, the writes of a batch still share a version. A standby's feed has an event for each write, but one version for those that it copies together.

**Test.** `feed::each_write_of_a_pipeline_has_its_own_event_and_version` of the proxy.

A [gap without a missed write](0.4.0-feed-gap-without-a-missed-write.md) has its own entry.
