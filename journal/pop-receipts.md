# Receipts of blocking pops

## Problem

Testers lost, doubled or overlooked popped items in ten ways: a freeze, a crash, a normal exit, a removed user, a repair, a removal, a rollback, `ZUNIONSTORE`, and a pop that never committed. The
[earlier rounds](returned-items.md) had closed such paths one by one. All share a cause: between its commit and its delivery, one process had the only copy of an item.

That journal argued that no store can help, because only the deliverer knows whether it has delivered. That shows only that the cluster cannot choose between *delivered* and *return*. It can keep the item and say that it does not know.

## Design

The log entry of a pop also writes a hidden *receipt* with its items. The deliverer confirms or releases it. A primary that finds it open after two hold timeouts writes a dead letter. A late decision removes that again.

| Question | Options | Choice and reason |
|---|---|---|
| Who decides for a dead deliverer | Return the item, as a visibility timeout does; drop it; write a dead letter | The dead letter. A return doubles silently: 21 of 27 open receipts after three kills of a primary had been delivered. Dropping loses the other 6 |
| Where the receipt is | The hash of dead letters itself; the stored reply of the envelope; hidden keys | Hidden keys. The first needs no timer, but `DBSIZE`, scans and the feed would show every pop. The second has no direct pops, and its slot is reused |
| Who finds an overdue one | The sweep; a scan of an index | The index. The sweep takes hours at the brief's size, uses the wall clock, and cannot execute a write. A primary reads one cached header per changed partition twice a second, so a promotion or a switchover needs no hook |
| How its age is measured | A deadline in the record; the primary's own clock | The primary notes its commit version at each scan. A receipt is overdue 8 s after the first such version that covers it. A new primary starts again |
| When a reply is delivered | At the write; at the acknowledgment of TCP | The acknowledgment. A frozen server wrote replies to sockets that had closed 500 ms earlier, and a client whose machine has died never closes |
| How a client promises to decide | A flag of the call; a wrapper command | `RKV.POP`. All flags are taken, and a client of 0.4.0 must get no receipt, since it would never confirm |
| The exit of a native program | A shutdown call; a thread of its own; the drop of the turn task | The drop. It runs a temporary runtime for at most 2 s, and only if a pop is undecided. Existing programs need no change |

A return carries the epoch of its pop, and needs a receipt with that version and epoch. So a pop that never committed has no effect, without the 32 epochs and the returned versions in the records of the key. Only the partition
writes a dead letter, and only from a receipt, so it never duplicates a queued item.

| Situation | Outcome |
|---|---|
| `DEL`, expiry, a flush or a restore in place | The pop records cancel the receipt, as they cancel a return. A restore in place misses a queue that is empty, which is an open bug |
| A full disk | All three decisions are admitted. None adds an item |
| The key of the dead letters has another type or a deadline, or exists and the pop has over 4,096 items | The next of `:rkv-undelivered-1`, `-2` and so on is used, so no receipt blocks the index |
| A standby | It copies the receipts with the other hidden keys, and starts their timeouts once it is active. Its versions exceed those of the former cluster, so equal epochs confuse nothing |
| A backup | It has no hidden keys. An item in a receipt counts as popped, so a restore loses it if it was never delivered. That is an open bug |
| A confirmation that cannot arrive, after a crash, a switchover or the removal of its user | The dead letter has a delivered item. The manual says so |

## What could not be deleted

A primary of 0.4.0 refuses the new commands, so pops get receipts only from feature version 2 on. `RKV.RETURN`, its records, the dead letters that processes write, and the counts that block a removal remain for the time before that,
and for saved returns. They can go when version 1 is no longer supported. The file of saved returns is still useful afterwards: it turns a dead letter back into a queued item.

## Measurements

Eight consumers of one list on four shared cores, with three faults per run. Two of the consumers reconnect for each pop. No run had an item both delivered and queued.

| Fault | 0.4.0: lost | Now: lost | Dead letters | Of those, delivered |
|---|---|---|---|---|
| None, direct or through the proxy | 0 | 0 | 0 | 0 |
| SIGTERM of the primary, direct | not run | 0 | 0 | 0 |
| SIGTERM of the proxy | not run | 0 | 0 | 0 |
| SIGKILL of the primary, through the proxy | not run | 0 | 0 | 0 |
| SIGKILL of the primary, direct | 1 | 0 | 27 | 21 |
| SIGKILL of the proxy | 14 | 0 | 22 | 5 |

## Costs

- Each blocking pop logs its items once more, and is followed by a second entry. Its reply does not wait for that. The servers used 108 to 164 µs of CPU per direct pop instead of 102 to 128, and 160 to 200 instead of 104 to 146 through the
  proxy (three runs each, at a load average of up to 114). Other commands test one more flag.
- The receipt does not count toward the size limits of a write, so the log entry of a `BLMPOP` or `BZMPOP` can exceed them by up to 31 MiB.
- A connection that ends directly after a pop stays open until the acknowledgment, which Linux delays by up to 40 ms.
- A client that reads its item and resets the connection within that delay leaves a dead letter. A reset does not show whether the reply arrived first.

## Simulation

The oracle follows every receipt through the committed log. A push needs a pop without a reply, a confirmed item of a list needs a client that has received it, and no receipt may stay open. The native clients crash or lose their consumer
in three of eight pops with a receipt. The planted bugs are `unacknowledged_items_are_confirmed`, `overdue_receipt_stays_open` and `delivered_items_are_returned`, caught after 822, 21 and 1 seeds.

## Wrong guesses

- The first version confirmed at any poll before the close. `BLPOP` followed by `QUIT`, or by a plain close, then left a dead letter every time, because the connection was gone before the next poll. The close now waits.
- The first oracle reported three losses in 400 seeds. All followed a recovery with accepted data loss, after which the simulator edits the history.
- The history first lacked the deadline that a release restores, so seed 3296 saw a list expire without one. The oracle now adds it.
- A receipt first counted toward the limits of a write, and its confirmation toward the rate limit of its user. Both broke programs that worked with 0.4.0.
- A standby was assumed to have the feature version of its active cluster. Nothing ensured that.

## Open bugs

A tester found these. All but the last have a test that is expected to fail, in `tests/known_issues/test_pop_receipts.py` or `tests/upgrade/test_feature_versions.py`. No fix has been tried.

| Bug | Candidate fix |
|---|---|
| A backup or an archive omits the item of an open receipt | Export the receipt as its dead letter |
| A restore in place leaves the receipt of an empty queue, so the item is both queued and a dead letter | `DEL` each restored key before its first write. That needs the set of written keys, and counts toward the limits of an atomic restore |
| A promoted standby below feature version 2 never abandons the receipts that it has copied | Scan at any version. That helps only if it runs 0.5.0 |
| After the promotion of a standby of 0.4.0, the pops that a client has routed before it knows that cluster's version fail with `unknown command`. They take nothing | Send the plain pop after that refusal |
| A direct pop that has blocked since before the finalization writes no receipt | Decide at each execution, and keep the decision with the job and the uncommitted reply |
| A reset right after the reply leaves a dead letter of a delivered item | None known, see the costs |
| Pops on a full disk of 256 MiB use up its reserve and stop the partition, also in 0.4.0 | Hold writes for a checkpoint before the log takes its space. The cause is not traced, and a test needs a small file system |
