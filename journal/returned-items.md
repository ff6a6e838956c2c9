# Whether a popped item may return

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

A record lasts at least 10 minutes after its pop. A later return is refused, and the server logs it. Pushing it anyway would bring the wrong answer back.

## Returns from a former primary

A tester then found two losses without a crash. A deposed server dropped the return after `MOVED`, and also when it no longer had the log that showed whether the pop had committed.
The return is now inside `RKV.ONCE`, so the server repeats it after any transient error, for nine minutes.

Asking the new primary's log for the outcome would fail once that is trimmed, and a receipt for each pop would leave millions of records. Instead the key's record has the version of the last direct pop of each of its
latest 32 epochs. An entry commits only after the earlier ones of its epoch, so that decides any pop. The price is that each direct blocking pop rewrites the record, about 50 bytes.
