# Reads at backups

**Problem.** Reads are 82% of the traffic, and each depended on one machine. A frozen primary held all of them for 50 ms, a frozen backup
held them once the lease had lapsed, and a successor started with an empty cache. docs/design/backup-reads.md has the rules.

Real-process figures are measured on 9 reserved cores of a 32-core virtual machine whose other cores had a load average of 40 to 100. Without
a fault, the longest read of a trial took 9 to 16 ms there at 100,000 ops/s, so only large differences mean anything.

## Confirmations

| Decision | Reason |
|---|---|
| A read carries the number of its turn, and a request names the turn at whose end it is sent | Send times would need strictly increasing clock readings. A counter needs no clock |
| The manager answers with a revision, not with epochs | One answer serves all partitions, and stays valid across the failover's change of epoch. The model shows that a member in any map with at least that revision is safe |
| The manager checks its term with a majority, without a log entry | A leader lease would add a clock to `--lease-period 0`. An entry would add a sync |
| A server has one request in flight, at most one per 20 µs per store in the map | That bounds the leader's load at 50,000 requests per second. Calculated, not measured at that rate |
| Touched keys are found by scanning the uncommitted entries for each read | There are usually none to three. An index would cost every write something |
| The manager's confirmation releases reads, but no write | A write cannot commit without the late backup, and would end as `UNCERTAIN` instead of a retryable refusal. Reads got their own queue, or they would wait behind those writes |
| A backup runs a read at the latest time that its clocks allow | It never reports a key as expired by its own clock, so a late time only sends the read to the primary |

That last choice almost subsumes the rule that an entry touches the keys that expire by its time: the backup's time is behind an entry's only by
the error of a comparison. The rule is implemented, but its planted bug has to remove both times in order to be caught.

Review found one stale read that 4,000 seeds had missed. A rebuild of the managers lists an outdated log with incarnation 0, which is also the
incarnation of a process that has not registered, so that process took itself for a member. The swarm has no rebuilds, and a script now covers it.

### Announcing commits

The design asked for prompt announcements while a backup serves reads. That is too late for a hedge, whose primary is already frozen. An
idle partition's backup learned of the last commit up to 1 s later, and the last key written is often a popular one. Every commit is now announced in
the pair's next frame, which adds no packet.

| Simulated `frozen-primary`, 12 servers, 4 seeds | Hedges declined as touched | Requests over 5 ms, per seed |
|---|---|---|
| No announcement | 117 of about 1,000 | 117, 43, 73, 105 |
| In the next frame | 75 | 93, 36, 64, 100 |
| The same, and a hedge starts no probe | 78 | 92, 36, 59, 100 |

Under Callgrind, the servers of the small simulated `fleet` execute 1.7% more instructions with announcements, or 420 per operation. Three real clusters
side by side, with and without them, differed by less than their noise of 10%. Throughput at p99 < 5 ms was not measured for this change alone.

### Failing over sooner

At first a hedge made the backup probe at once, so a failover began after 27 ms of silence instead of 44. The outage stayed at 43 to 48 ms in both
cases (simulated), because the fence lasts 49 ms. The early probe only replaced primaries that pause for 27 to 44 ms, and was removed. A shorter
lease would shorten the fence too, but every false failover evicts a server from all its partitions, while a false hedge changes no configuration.

## The cache

The standby cache was a second kind of cache, outside the budget, and useless once a checkpoint had passed it. A backup's cache is now an ordinary
partition of the store that receives each committed entry, so eviction, loads and long commits apply unchanged, and a promotion clears one flag. Only the list of keys
before a planned change remains.

Commit c41e0ca has the rivals. *Following* keeps a cache on every first backup, and applies the log to it. *Warm* also loads the primary's recent keys every 8 s.

| Longest read in ms, each trial | On demand | Following | Warm |
|---|---|---|---|
| Twice the keys of `peak.json` at 100,000 ops/s on 6 servers with 256 MiB and about 660 MB of data each, 9747034: no fault | 13, 9, 9, 9 | 8, 8, 9, 9 | 11, 14, 16, 10 |
| The same: a primary freezes | 101, 62, 40, 58 | 47, 52, 24, 25 | 41, 48, 50, 64 |
| Its requests over 5 ms, in thousands. Without a fault: 1.9, 1.1 and 3.2 | 7, 9, 11, 10 | 2, 2, 4, 5 | 5, 14, 9, 20 |
| `peak.json` at 200,000 ops/s on 6 servers with 384 MiB and about 330 MB of data each: no fault | 20, 35, 22, 92 | 38, 18, 55, 32 | 117, 75, 163, 46 |
| The same: a primary freezes | 129, 150, 111, 353 | 125, 115, 106, 156 | 214, 128, 167, 688 |
| 600,000 ops/s with 4 GiB: a primary freezes | 130, 401, 256, 132, 267 | | 124, 235, 119, 701, 346 |
| The same with 9747034 | 242, 102, 171, 168, 560 | | 115, 147, 386, 759, 962 |
| Instructions of the servers without a fault (simulated) | 100% | 103.5% | |

We had expected a warm cache to cure the failover at high load. It does not: it takes memory from the primaries and time from loops that have none, and the
backlog of the freeze remains. Following had the best failovers in both series with little memory. It ran last in each, once with a better baseline, so the size of that gain is uncertain.
It also costs more than the 3% that the feature may take: profiles at 850,000 ops/s put it at 6 to 8% of the event loops, since its objects are not in the processor's cache.
Caches are therefore built on demand. Following only while a server has spare time might give both, and was not tried.

Alternating with c38a4ce at 600,000 ops/s, two runs each, the longest reads were 128 to 546 ms (median 230) against 89 to 1,606 (median 370). **The target of 80 ms is missed**, on a machine
that saturates at this rate while its other cores are busy.

An index of the keys in the unapplied log was not built. It would cost each write a cache miss on both backups, which is a large part of following. A replay takes well
under 1 ms for the 170 entries of a typical partition at 100,000 ops/s (estimated), and a checkpoint starts once a partition has 2,048 entries and 8 s have passed.

### False hedges

In the first version, every hedge built a cache for 10 s. Near saturation each pause of 3 ms caused hedges, so most caches were always following, which made the next pause more likely: the write p99
at 850,000 ops/s rose from 4.8 to 6.8 ms. A hedge now builds a cache only after 6 ms without a frame from the primary, and keeps it for 1 to 2 s. The price is 3 ms more for the first
hedges of a real freeze, and no help for a read that waits for the disk of a responsive primary. The p99 was not measured again for this change alone.

| 100,000 ops/s on 12 servers, 9747034, longest read in ms | Target | Trials |
|---|---|---|
| No fault | | 10, 9, 9, 16 |
| A primary freezes: keys that nobody writes | 15 | 14, 19, 17, 23 |
| A backup freezes | 10 | 21, 13, 22, 14 |
| The same with `--min-eviction-timeout 120`, about 40 before | 10 | 55, 15, 12, 15 |

The scripts, which have no noise, assert 15 and 10 ms.

## Hot keys

A spread read is parked until its confirmation, and then parsed again. A busy backup spent 1.5 µs per read and its primary 1.1, which predicts 2.4 times the primary's rate.
Three mistakes first kept it far lower, and each sent reads back to the overloaded primary.

| Mistake | Rule now |
|---|---|
| A burst filled the hold queue within one round trip, and was declined. Of 1,000,000 reads/s, which the primary alone could serve, spreading served 640,000 | Reads that wait for a confirmation get backpressure. It then served all of them, and 1,760,000 of 2,000,000 |
| A queue that only waited for turn budget counted as stalled | Only a first request that is unconfirmed after 50 ms does |
| A busy primary is late, so the manager confirmed first, and the hot key is always touched | A spread read waits for the primary. Only a hedge is declined |

Not built: leaving a connection's input unparsed until its confirmation, which would avoid the copy. It would delay the other partitions of that connection.

## Planted bugs

Each of the 15 is caught within 80 seeds. A primary that confirms without a lease first needed 512, because its backup must be replaced together with it; a sequence now does that.
The swarm has no flush, so that rule has only a script and a unit test. A keyless read never reaches a backup's cache.

## The rules at a79fa6c6

### Confirmation

A backup holds no lease. Each read waits for a confirmation that was requested after it arrived. One request covers the reads of a
whole turn of the event loop.

| Confirmed by | Rule | Asked | Cost |
|---|---|---|---|
| The primary | It is reconciled, its backups have confirmed it since the request, and it names its last committed entry. The backup answers once it has committed that entry | Always | Two round trips, or one if the primary holds a lease |
| The manager | A linearizable read gives the revision of the last change to the backup's partitions. The backup has that map, is a full member in it, and answers only untouched keys | For a hedge or during a fence, at once. Otherwise when the primary is late by 2 ms plus three round trips, or plus their recurring maximum | Two round trips, and no disk write |

An entry above the backup's commit point *touches* its keys, and every key that expires by its time. A flush or a fragment of a long write
touches all keys, and so do more than 1,024 entries and mutations. A primary announces each commit in its next frame, which is at most 16 ms later,
and at once to a backup that answers reads.

A primary whose backup is late with its confirmation asks the manager too. It therefore answers reads while one or both backups are frozen.
Only a read that finds a key newly expired has to commit that, and gets `TRYAGAIN` if it cannot within 10 s.

### What a backup leaves to the primary

| Case | `READONLY` connection | Native client |
|---|---|---|
| The primary is silent, and the key is touched | Waits for the primary or its successor | A spread read waits too. A hedge is declined: `TouchedKey` |
| The server is a learner, a log replica or no member | `MOVED` | Declined: `NotBackup` |
| A script, a stock client's transaction (it may have lost a watch), a long request, or a key whose expiry has not been logged | Forwarded to the primary | Declined: `NeedsPrimary` |
| A hedge finds no cache, and the primary is not silent | | Declined: `NeedsPrimary` |
| No confirmation arrives | `TRYAGAIN` after 4 s | Declined after 250 ms: `Overloaded` |
| The backup is saturated | Answered | A hedge is declined: `Overloaded` |
| A write, a watch or a blocking pop | As at any other server | Redirected |

`SCAN`, `KEYS`, `DBSIZE` and `RANDOMKEY` read only at primaries. A read stays behind a write of its connection and slot: it waits for a forwarded one, and is redirected together with a redirected one.
A backup tells the time like a primary, from the clocks of its own peers.
