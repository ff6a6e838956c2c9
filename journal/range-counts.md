# Counts and ranks of large sorted sets

`ZCOUNT` and `ZREVRANK` visited every member of their range, and inboxes count unread messages that way.

| Option | Result |
|---|---|
| A stored tree of counts | Also serves uncached sets, but each `ZADD` of the main job would log and checkpoint several more elements. Not built |
| Counts in the cache that each write updates | Every path that edits a chunk would have to keep them exact |
| **Counts in the cache that a count computes and a write resets** | Chosen. A write clears two fields, and no format changes |

A count scans its first and last chunk, and adds the remembered counts of the chunks and blocks between them. It fails over to the scan if any part is unknown. Pending writes are added as differences.
It is linear in the number of blocks, one per 4,000 to 16,000 members.

Measured on a million cached members, over half of them, as the median of 21 round trips in one run. A `PING` took 0.04 ms before and 0.11 ms after, so the machine was noisy.

| Command | Before | After | First call after |
|---|---|---|---|
| `ZCOUNT` | 10.7 ms | 0.19 ms | 5.1 ms |
| `ZREVRANK` | 18.7 ms | 0.23 ms | 2.9 ms |

One wrong guess: after a cold count of all members, later counts still scanned. The scan had stopped at the member count, so the keys before the first member stayed unknown. Its limit is now one more.
A long count also sets one reference bit for its collection, because it no longer touches the chunks that it needs.

## Members that are not cached

A count loaded its whole range, and was refused if that exceeded the cache. In a job it now reads 4 MiB at a time, forward, and keeps only the first eighth of the cache's budget. Keeping nothing would
make every later count linear too, and keeping everything evicts all other data for one request. In the test, 30 MB of members are counted with a cache of 8 MiB, of which under 6 are used.
The count is still linear, and holds its partition meanwhile. Its time was not measured.
