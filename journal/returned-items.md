# Whether a popped item may return

From feature version 2 on, [receipts](pop-receipts.md) replace most of this.

## Problem

A blocking pop whose reply is never written is undone by a push. That push recreated a key which had been deleted meanwhile. The data cannot show the deletion: a pop of the
last item removes the key and its deadline, and a `DEL` of an absent key logs nothing. The first fix kept the deletions in the primary's memory and recognized them by command name.
It missed scripts, ended with the primary's role, and could not restore a TTL. An expected-failure script showed the first; the other two followed from reading the code.

## Options

| Option | Result |
|---|---|
| Push only if the key exists | Never wrong, but loses the item in the commonest case, a queue of one |
| Keep an emptied key as a header without members | Every scan, count, export and type check would have to skip it |
| One hidden hash per partition, in two generations | Survives an outage of any length, but needs rotation state and three lookups in `DEL` |
| **One hidden string per queue, and one per partition** | Chosen. The sweep, snapshots and backups already handle such keys, and release 0.3.0 stores them, so it needs no feature version |

A record holds the oldest pop version that may return and the key's latest deadline. The return names its pop's version, so the sequence pop, `DEL`, push, pop does not revive the first item.
`Context::delete_key` raises the version, which covers scripts, transactions and every command that replaces a key. A flush raises that of the partition's record.

## Costs (counted, not timed)

A blocking pop makes two more lookups, and extends its records once a minute. `DEL` makes one more lookup, of the partition's record, and reads the key's record only if that exists.
`GET`, `HSET`, `ZADD` and `SET` of a string do nothing more. The test of load rounds caught one mistake: `ZUNIONSTORE` found the cold partition record in a third round, so commands with several keys now probe it.

## Limit

A record lasts at least 10 minutes after its pop. A return that finds none is refused, and the server logs it. Pushing it anyway would bring the wrong answer back.

## Returns from a former primary

A tester then found two losses without a crash. A deposed server dropped the return after `MOVED`, and also when it no longer had the log that showed whether the pop had committed.
The return was then put inside `RKV.ONCE`, and repeated after any transient error for nine minutes.

Asking the new primary's log for the outcome would fail once that is trimmed, and a receipt for each pop would leave millions of records. Instead the key's record has the version of the last direct pop of each of its
latest 32 epochs. An entry commits only after the earlier ones of its epoch, so that decides any pop. The price is that each direct blocking pop rewrites the record, about 50 bytes.

## Long outages, stops and restarts

Three scripts lost an item (simulated): after an outage of 12 minutes, at the stop of an isolated server, and at its crash. A native return also ended with its envelope, after 45 s, and so did the stored reply from which
a fence learns the items.

| Problem | Options | Choice |
|---|---|---|
| The sweep deletes the records just when the outage ends | A longer retention multiplies the records of queues that are used once. Generations in a hidden hash need a rewrite, and do not cover the stored reply | The sweep deletes a hidden key only if it had expired at a commit 30 s ago. All hidden records last 30 to 60 s longer |
| A repetition after the record of `RKV.ONCE` has expired would duplicate the item | A marker per return can be swept while the key's record lives on. Only the highest returned version would refuse the older pops of an outage, because the latest returns first | `RKV.RETURN` keeps the returned versions of a key in one record, and the highest in the key's record, which shows that the first was swept. No caller needs a deadline or an envelope |
| The server exits first | Waiting without a bound keeps a member running whose partition may need its exit | It tries for the hold timeout of 4 s. A return that lasts 100 ms is saved to a file, which also covers a later crash |

A return no longer waits for the outcome of its pop, because the primary checks that itself.

That check compared the epoch of the pop's entry with the epoch of its configuration, which also rises with each change of backups. After such a change, every return of a former primary got 0 and counted as a success.
No script changed a backup first. A recorded run on real processes lost two items in a stop of all nodes. The record now has the primary's epoch. A return whose record or epoch is gone fails and is logged,
even if its pop never committed. It still gets 0 if a later pop has recreated a swept record, which looks like a deletion.

## Dead letters

We had argued that no store can prevent three further losses: a server that stays away for ten minutes, a proxy that exits during an outage, and a change of primary before the finalization. A tester refuted that.
Each argument showed only that the item cannot safely return *to its queue*. A live process still had it, and dropped it. A swept record that a later pop had recreated even looked like a deletion, so that loss was silent.

The rule is now that a process keeps an item until a primary has accepted its return or its dead letter.

| Where an item goes if it cannot return | Outcome (reasoned) |
|---|---|
| It stays in the server's file | The proxy has no disk, and the file has one copy |
| A hidden record, written by `RKV.RETURN` | Needs commands to list and delete it, and a primary of 0.3.0 refuses it |
| **`HSET` on a user key with the prefix and the slot of the queue** | Chosen. Any release accepts it from the same user, it may be repeated, and it is replicated, backed up and found by `SCAN` |

A dead letter can duplicate an item, if its pop never committed or an earlier attempt succeeded without a reply. It therefore goes to an operator and not to a consumer.
The special cases that passed a reply to a client that had left, before the finalization, are deleted. Where no primary is reachable, as after a switchover, the server keeps its file, and `RKV.RETURNS` exports it.

### Dead letters in the swarm

Six of the first 18,000 swarm seeds failed because a scan found a dead letter that the history lacked (simulated). The usual cause is a pop that never committed, on a key without an earlier blocking pop.
Its record is discarded with its entry, and the new primary cannot tell that from a swept record. The dead letter is then a duplicate. Dropping it if the pop is recent would rely on the clock of the sweep, and was not built.

| Option for the oracle | Outcome (reasoned) |
|---|---|
| Ignore keys with the suffix | Accepts a dead letter of any item, and one that disappears |
| Allow the key after any uncertain pop of its queue | Also covers histories of real processes, but checks neither the items nor that a server had them |
| **Record the server's `HSET` as an uncertain write** | Chosen. Scans and the audit check it like any hash. It needs its own recorded return with the same key, items and scores, which needs its own unanswered pop |

The swarm does not check that a dead letter was necessary; the scripts do. A history of real processes has no such write, so a scan that finds a dead letter there is still a violation.

## What remains, and why no store can prevent it

Only the process that holds the connection knows whether it wrote the reply. The cluster has the same state in both cases, so it can neither return the item by itself nor keep it without delivering others twice.

So an item is lost if **that process is killed before it has told a disk or a primary.** Its client cannot tell that from a reply that was lost in the network.

A review moved two further cases to the known issues:

- **A proxy is cut off for ten minutes between a pop and its reply.** We had argued that every finite retention of the stored reply leaves the same fault. But the proxy is alive, and knows that it has delivered nothing.
  If clients acknowledged the replies of pops, the sweep could turn an unacknowledged one into a dead letter, which may be a duplicate anyway. That costs a write per idle session, and is not built.
- **A stopped server with pending returns is removed.** `admin drain` and `admin remove` ask a running server. A count in the heartbeat would cover a stopped one too, unless it was cut off from the managers.

## The removal of a stopped server

A server now reports the number of its saved returns, and the managers replicate it with that of its superseded replicas. `admin remove` refuses a stopped server with either.

| Option | Outcome (reasoned) |
|---|---|
| Refuse every stopped server that has not reported a clean stop | Complete, but the removal of each dead machine would need `--accept-data-loss`, which also overrides the check of superseded replicas. Release 0.3.0 documents it without |
| Commit a record before a pop may be withheld | Complete, but blocking pops would need the managers |
| **The last reported count** | Chosen. It misses a server that reached no manager after the pop. Before the finalization, only the current leader knows it |

## The grace period in the swarm

The period of 30 s exceeds most runs of the swarm, which then rarely swept a hidden record: about 18,000 seeds missed the planted bug `expired_retry_is_applied`, where 500 had sufficed.
Commit a79fa6c6 made that bug independent of the sweep, which left the sweep untested. Now the period is a setting of the store, and the swarm draws 0, 300 ms or the default.

## What stands in the way of a dead letter from the sweep

The idea: the stored reply of a pop that expires unacknowledged becomes a dead letter. It was designed from the code, and not built. The loss stays a known issue.

| Needed | Why |
|---|---|
| An acknowledgement | A later write in the same session slot is one already. The last pop of each slot needs a further write, after a delay and at the client's exit. The slot must stay reserved until the reply has reached the consumer, but `complete_call` frees it earlier |
| A client's promise to acknowledge, in the call and in the record | Otherwise the last pop of every client of 0.3.0, and of every consumer that exits at once, becomes a dead letter although it was delivered. All eight flags of a call are taken, and the record has no field for it, so both need the feature version |
| The pop's source in the record | The reply alone does not show whether it has scores, and `build_return` needs that |
| A sweep that executes a write | It only deletes keys whose headers it has loaded. `HSET` needs the loads of the hash, and can fail by its type or a full disk. The record must outlive each such failure, and a change of primary |

Two smaller changes would pass the script, and were rejected. A longer retention only moves the limit, and keeps a reply per short-lived client for that long. No expiry until the acknowledgement loses nothing,
and needs no change of the sweep, but leaves a hidden record for each session slot of a killed proxy for ever. It needs the first two rows too, and is the smaller design if an operator can list and delete such records.
