# Large collections on a cold cache

**Problem.** With 15 GB per server and a warm cache, 28,333 ops/s per server had a write p99 of 3 ms. But the first 25 s after a restart became worse with each run, in both builds that alternated on that directory:
0, 2,020, 9,855, 13,101, 22,160 and 31,402 requests were shed. A failover starts with the same cold cache. All figures are measured, with `direct-io` and one virtual disk for three servers.

## Where the reads went

The compaction debt was level, so the first guess, the number of runs, was wrong. What grew was the inboxes, since `peak.json` never trims them. A scale model has 40% of the keys of `peak-10x.json`, and 2.7 million further
messages, which the real load adds in ten minutes. It ran one kind of request at a time, at 5,000 per second on a cold cache. The figures include about 1,000 reads and 45 MB per second of compaction.

| Request | Device reads per second | MB/s | p99, ms |
|---|---|---|---|
| `GET` and `SET` | 3,800 | 66 | 5.2 |
| Hashes | 4,900 | 77 | 5.7 |
| `ZREVRANGE` | 11,400 | 127 | 7.6 |
| `ZADD` | 38,200 | 525 | 53 |

`ZADD` is 5% of the workload, and made about half of its reads. It must know whether its member exists. A large collection has a part in every run, and the filters knew only objects. So it read a block of each run, one run after
another, and the following block too, in order to cache 64 neighbours by hash that nobody would ask for. A reverse page went to a thread and through RocksDB, which read the filter, the index and the block of each run in turn.

**Roofline.** A new member needs no read, and a page one per run that has a part of it, all at once.

## Options

| Option | Verdict |
|---|---|
| Only omit the read-ahead | Halves the reads (calculated). The rest grow with the runs |
| Double the read-ahead at each miss of an object | Not built. One request would wait for hundreds of reads |
| All keys in the filters | 380 MB instead of 64 at 15 GB (calculated), mostly for small collections, which are loaded whole |
| Members of objects that are large in the same table | Not built. The part of an inbox in a new run is small, and those runs are the majority |
| A mark that says that an object's members are listed | Rejected: a false positive would hide a member |
| **Members of collections whose header has over 256 elements, and a mark for those that are not listed** | Chosen. A false positive costs only a read |
| One write in 16 reads ahead, so that a busy collection still becomes cached | Built first. `a_trimmed_inbox_accumulates_nothing` failed, because that takes 16 times as many misses |
| **A write reads ahead if the collection has an uncommitted write** | Chosen. That is true in proportion to its rate |
| Cursors that move backwards | Not built. A reverse page is a few forward scans of windows that the index chooses, so it has no second merge, and is right for any windows |

The filters only gain entries, and a table property says that they have them. So 0.4.0 reads the new tables, and its own tables cost one read per run until a compaction rewrites them.

## Results

| Change | Load | Before | After |
|---|---|---|---|
| Filters of members, no read-ahead, and no second block | `ZADD` alone: MB/s; p99 in ms | 446; 64 | 143, 196; 12, 21 |
| Reverse pages without RocksDB | `ZREVRANGE` alone: p99 in ms; µs of the read threads | 3.5; 68 | 1.7; none |
| Both, and the blocks of all runs requested together | The whole workload, first 3 s at 40,000 ops/s: write p99 in ms | Shed, 108 | 18, 15 |
| The same | The next 3 s at 85,000 ops/s: shed requests | 53,231, 49,626 | 0, 31,709 |

These builds had the rule of one in 16. With the first row alone, the whole workload was still shed. [The final comparison](speed-of-0.5.0.md) has the full size.

## Cost, and what stands in the way

A member of a large collection takes 2 bytes of the filters' memory per table that has it. If all of 30 GB were such members of 60 bytes, that would be the whole budget of a 4 GiB server, and further filters would be read by each load (calculated).
Writes to existing members of a quiet collection now miss once per member instead of once per page.

A warm inbox below 256 elements is loaded whole, with one block from each run that has one of its messages. Those are most of the remaining reads (calculated), and the virtual disk saturates at about 45,000 per second.
