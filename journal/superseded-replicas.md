# Superseded replicas

**Problem.** Five paths deleted the only copy of acknowledged writes without an operator's command: a snapshot or a removal after a forced recovery; the same, or a
truncation, after a recovery from two old disks; the appointment of a log replica without its full copy; the advice to empty a server whose committed entry
conflicted with its primary's; and the release of a damaged store that a forced recovery had ignored.

**Rule.** Whatever replaces, drops or truncates a replica first asks whether the partition may lack its data (`protocol/supersession.rs`). If so, the engine keys stay under
their replica id with a catalog record of their own. No data is copied.

## When to supersede

| Option | Verdict |
|---|---|
| As soon as the replica is obsolete | It could no longer complete a log replica, or serve a second forced recovery |
| **When it would be destroyed** | Chosen. Until then it is obsolete, which already means that it acknowledges nothing |
| By a checkpoint alone, without a log record | A learner or a new primary would wait for that checkpoint |
| Empty a diverged member at once | It would be an undamaged witness with an empty log, or take over with one |

## Telling a lost tail from an ordinary one

A member that returns cannot know by itself whether its last entries survived. A backup logs the commit of an entry only with the next one, so the
last acknowledged write looks like an uncommitted tail.

| Option | Verdict |
|---|---|
| Compare with the primary's log | It finds the conflict only while that log reaches back. A snapshot or a removal compares nothing |
| Keep every truncated tail | Each failover under load would leave work for an operator |
| Ask the manager before each truncation | A failover would need a further round trip, and could not finish without managers |
| **The configuration names the end of the recovered log, for each other member** | Chosen. A point goes when its member is readmitted or gone |

If the member knows that an entry after that point is committed, it keeps its whole replica. Otherwise it keeps only the tail, without a warning: a power loss under
load with a late third server leaves such tails, and whole replicas would cost gigabytes and a copy each. In 1,500 simulated seeds with 2,284 recoveries, none was left.

After a forced recovery, every other replica with data is kept. Skipping those that are a prefix of the chosen log was designed and dropped: the chosen replica can be a salvaged
one that lacks slots, and the prefix is then their only copy.

A full copy is stored with its uncommitted entries applied, as a recovery from it would. A log without its earlier data is stored as payloads, because applying it to nothing would lose its deletions.

## Log replicas stay the default

The alternative is to refuse writes until a second full copy exists, which took 9 to 69 s (measured, log-replicas.md) against a promise of 10 s. It would save no data. The earlier data has
one copy during that time either way, and the new writes are on two disks and can be exported after the loss of either. So no option was added.

## Forced recovery

The limits of 3 s and 30 s guessed that a silent server was lost. Now the operator says so with `admin remove`, which is reversible. The preview still answers while servers are
silent, so that the loss is known before the removal, but it has no plan id. The id hashes only what is kept, so a restart or another choice among equal logs does not invalidate it.

## Unreadable manager state

The former rule discarded the state after a second failed read, with a sync in between. Any number of retries only moves that limit. Discarding as soon as a leader is heard would leave three
managers with two copies before the replacement has committed. So the manager waits for that commit. A bad checksum and a sole manager follow the same rule, which removed two special cases.

## Salvage

| Decision | Why |
|---|---|
| Remove whole slots, although a string in a newer table is provably current | A hash key would otherwise be partly present |
| A partition returns errors as a whole until the loss is accepted | Its single log needs that command anyway, so errors by slot would add a check to every request for nothing |
| The copy of the catalog is a file beside the log | A second copy at the end of the engine's keys would be atomic, but its table would span the ids of new replicas, which snapshots need to be free |
| The copy is removed before a checkpoint that deletes a replica | One checkpoint late, it would describe a replica without keys |

With 14 tables and 32 replicas, the loss of any one table left 22 to 32 replicas complete (measured, one run). Before, one of them cost all 32. The copy costs two syncs per checkpoint.

## A wrong oracle

Seed 8302033 reported a destroyed write. That write had survived a first forced recovery, moved to other servers, and was lost by a second one. The oracle now forgets the disks of a write that the partition has kept.

## Salvage of blocks, and without a MANIFEST or a catalog

The first salvage handled only whole tables, refused without the `MANIFEST` or both catalogs, and deleted the keys of a replica that no record listed.

| Option | Verdict |
|---|---|
| RocksDB's `repair` | Not tried. By its source it sets a table with a corrupt block aside whole, and ingested tables have their sequence number only in the `MANIFEST` |
| An offline export command | A second path to the same files, which could not apply the log or return the intact slots to service |
| Put the intact blocks of a damaged table on top, where no newer table has the key | Wrong if a third, lost table is the newest: an old value then replaces a newer one |
| **Write the key range of a damaged table again from all tables, oldest first** | Chosen. It needs space only for that range, and without a `MANIFEST` the range is everything |

Without the `MANIFEST`, file numbers do not give the order, because a compaction's output can have a higher number than a newer ingestion. Headers have versions, so the highest
version in a table's part of a replica does. A part with only deletions sorts first, which can revive deleted keys but hides no value. That order is inferred, so nothing from it is served.

A table whose footer is gone has lost the base of its checksums, so its blocks cannot be verified. The file stays in `engine/damaged/`.

Commands cannot express a flush of one partition or the removal of a list item from unknown neighbors. The export therefore has a second file with the events of the change feed.

## Removed and damaged stores

A point first went with its store's removal, and the release of a damaged store ignored points, so both could delete the only copy of a lost write. A point now stays until its store is a member again,
a forced recovery adds points too, and a store with one is not released. Letting the quarantine compare its log would need no operator, but needs the catalog, which may be the damaged part.
The price is an operator's step when a server has missed a recovery and then finds a damaged table.

## The causes and the export at a79fa6c6

| Cause | What is kept |
|---|---|
| A forced recovery used another log | Every other replica. A removed server returns with `admin drain --cancel`. |
| The only full copy was lost | The writes of each log replica |
| A recovery from two old disks lacked writes that the third member knew to be committed, or a committed entry differs from the primary's | That replica |
| The server has a history that the managers lack | All its replicas |
| A member's digest differs from two equal ones | That replica |
| A recovery lacked uncommitted writes of the third member, as after a power loss | Those writes, as `unconfirmed` and without a warning. Discard them, unless you have restored disks |

The commands of a log have whole strings, the changed members of collections, and deletions. `details.jsonl` in the same directory has the rest, as one JSON object per line:

| `op` | Meaning |
|---|---|
| `update`, `delete`, `flush` | Every write of a log in order, as events |
| `lost_versions` | The log lacks the writes from `first_version` to `last_version` |
| `lost_blocks` | Keys may be absent, outdated, or deleted ones |
| `wrong_length`, `untyped_member` | A collection has `length` of its `expected_length` members; a member of a collection whose header is lost |
