# Large collections on a cold cache

**None of these changes is in the product.** They help while the device has spare capacity, and hurt once it has none. Commit 54b2463c has all of them, and 152ac36c only those to pages.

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
| **Members of collections whose header has over 256 elements, and a mark for those that are not listed** | Built. A false positive costs only a read |
| One write in 16 reads ahead, so that a busy collection still becomes cached | Built first. `a_trimmed_inbox_accumulates_nothing` failed, because that takes 16 times as many misses |
| **A write reads ahead if the collection has an uncommitted write** | Built. That is true in proportion to its rate, and also under overload, where it adds reads |
| Cursors that move backwards | Not built. A reverse page is a few forward scans of windows that the index chooses, so it has no second merge, and is right for any windows |

The filters only gained entries, and a table property said so. A tester (a model) found no difference from Valkey in 152,000 commands, also across switches between 0.4.0 and that build.

## Results

| Change | Load | Before | After |
|---|---|---|---|
| Filters of members, no read-ahead, and no second block | `ZADD` alone: MB/s; p99 in ms | 446; 64 | 143, 196; 12, 21 |
| Reverse pages without RocksDB | `ZREVRANGE` alone: p99 in ms; µs of the read threads | 3.5; 68 | 1.7; none |
| Both, and the blocks of all runs requested together | The whole workload, first 3 s at 40,000 ops/s: write p99 in ms | Shed, 108 | 18, 15 |
| The same | The next 3 s at 85,000 ops/s: shed requests | 53,231, 49,626 | 0, 31,709 |

These builds had the rule of one in 16. With the first row alone, the whole workload was still shed. We took these figures for a success, and merged the changes.

## Why they were removed

The column *Before* was a build with the other changes of that day, and the runs began with a gentle load. Against 301d2af5, with the full load at once:

| Thousands served, on a cold cache and a saturated device | 301d2af5 | With the changes |
|---|---|---|
| 16 GB per server, first 5 s at 85,000 ops/s, all changes | 72, 78 | 58, 61 |
| The scale model, 6 s at 70,000 ops/s, all changes | 56, 62 | 46, 34 |
| The same, only the changes to pages | 56, 62 | 42, 35; with the former heap 40, 36 |
| The same, none of them | 55, 48, 56 | 50, 43, 44 |

The builds alternated on one directory, so the tables that 301d2af5 wrote lacked the filters. The last row leaves a gap of an eighth, whose cause is unknown; shedding and the heap had changed too.

- **Overlapping reads overfill the queue.** The device has 256 tags, and the stack samples showed event loops that waited for one. It then completed a quarter fewer reads, and log writes waited behind them. Serial reads had limited the depth by accident.
- **The second block was probably free,** because the kernel merges adjacent reads and the device limits their number.
- **A new member still cost one to three reads** (estimated from the bytes). Its collection was small when its oldest run was written, so that run has the mark until a compaction merges it with a newer header. Without the read-ahead,
  that cost lasts for minutes instead of seconds. After a freeze at 16 GB, the p99 stayed at 5 / 7 ms for eight minutes, against 1.3 / 2.8 before; the cache had also just become full.

## What would be needed

One limit on the reads in flight for all threads of a server, below the depth at which log writes wait. With it, overlapping pages should keep their gain. The filters need a way to list members that were written while their collection was small.

`known_issue_filters_spare_an_absent_element_no_block` shows the read of a new member. No test saturates a device.

A warm inbox below 256 elements is loaded whole, with one block from each run that has one of its messages. Those are most of the remaining reads (calculated). The virtual disk saturates at about 50,000 per second, and three servers share it.
