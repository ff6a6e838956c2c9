# The history checker

## Problem

P1 to P4 must be checked on client histories, both after every simulator seed (a budget of milliseconds, and the same
verdict in every process) and after real runs with millions of operations. Histories contain transactions, TTLs,
requests with an unknown outcome, and versions for only some writes, because stock clients never see one.

## Options

**`porcupine-rs` 0.3.0** was the plan. It was rejected after reading its source; it was not timed.

- `Model::step` returns one successor. Expiry needs several: within its deadline interval a key may or may not be gone,
  and a reply often does not tell which. The usual workaround, a set of states as the state, defeats its cache.
- Its only limit is a wall-clock timeout, so a seed could pass on one machine and be inconclusive on another.
- It starts one thread per partition of the history. A 30-minute run has about 29,000 hash keys.
- A step sees one operation, so it cannot use reported versions, commutativity or the optional nature of an uncertain
  write to prune.

**Replaying in version order** is linear, but covers native writes only, and trusts the versions that it should check.

**A just-in-time search of our own** (chosen; `crates/rushkv-check/src/history/search.rs`, about 200 lines). The module
comment lists its five pruning rules. It counts steps, not time, and reaching the limit is a violation.

## Measurements

Synthetic histories of 3,000 operations from the test `accepts_concurrent_histories_of_a_correct_server`: about 200
operations per hash key, four in flight on each, half of the writes with versions. Five seeds per row, one core of a busy
machine.

| Uncertain operations | Steps | Time |
|---|---|---|
| 0% | 7,200-10,300 | 17-19 ms |
| 1% | 10,200-13,100 | 19-28 ms |
| 2% | 13,200-26,900 | 27-63 ms |
| 3% | 12,600-23,100 | 30-49 ms |

The rules were added together, so there is no figure for each one alone.

## Keeping the search small

An uncertain write stays a candidate for ever, so the worst case is exponential in their number per hash key. The
generator therefore retires hash keys every two seconds, and the recorder stops writing to a hash key that has six.
Retiring keys also strengthens the check of durability: a hot key hides a lost write as soon as it is overwritten,
whereas every retired key keeps its final state until the audit reads it.

## Trusting the model

The model shares no code with the product, not even the RESP parser. Scripted histories show that each kind of defect is
rejected, and that the same history without the defect is accepted. A test sends 100,000 concurrent generated requests
to a real Valkey, in RESP2 and RESP3, and requires the checker to accept them.

## A premature expiry

Seed 9082278 had no verdict after 200 million steps, with 277 operations and none uncertain. A write just after a `PEXPIRE` fitted
both an expired and an unexpired hash, and the search tried the expired one first. The read that refutes that choice came after an
outage, among dozens of overlapping calls, whose orders were all explored before the search backtracked. With unexpired keys first,
the history is linearizable and the whole run takes 0.08 s. The order of the alternatives cannot change a verdict.

## Searches near the completion order

Two of 20,000 seeds with many freezes had no verdict after 120 s. Each had over 40 overlapping calls on one hash key. This is the
general form of the case above: any wrong choice before an outage is refuted only by all orders of the calls that overlap it. After
250,000 steps, the checker now runs searches in which at most 0, 1, 2, ... calls that change the state are ahead of the completion
order. Only a linearization that they find counts, and otherwise the full search continues. Both histories are linearizable with a
limit of 1, after 4,389 and 11,626 steps.

## Backjumping and stubborn sets

A temporary patch saved every swarm history whose check took over 0.5 s: 30 from about 80,000 seeds. They had one cause. A wrong choice for
one key, or a missing uncertain write, was revised only after all orders of the calls on the other five keys of the hash key. The final audit
reads all keys, so it also connected all uncertain calls. The table gives the steps of the full search; each column includes those before it.

| Seed | Before | Stubborn sets | Backjumping | One of equivalent reads |
|---|---|---|---|---|
| 50047971 | 12,079,951 (20 to 50 s) | 4,098,371 | 254,375 | 254,396 (0.5 s) |
| 50034007 | 911,505 (7 s) | 807,787 | 10,546 | |
| 50040188 | 805,439 (2 to 5 s) | 408,291 | 229,683 | 131,084 (0.2 s) |
| 71003210 | | | 32 s | 18,325 (0.07 s) |

Stubborn sets were expected to suffice, and did not. They do name the mismatched keys, which backjumping needs. A jump that preferred any
completed alternative to an uncertain one left 18 of 28 histories without a verdict after 100,000 steps, against 2 when the later choice wins.
Adding the keys of the deepest dead end, or of all mismatched candidates, gave no gain. The searches near the completion order remain, because
seed 50047971 still needs them. The last column is for scans: 150 observations of one expired collection were 150 alternatives.

None of this can accept a wrong history, because a pass still needs a complete order in which the model gives every reply.

## Watches and scans

A connection's `WATCH` is a call that adds a watch to the state, and a change or an expiry of the key removes it. Comparing times instead would
miss a write that began before the `WATCH` and took effect after it. A finished scan becomes one read per name, lasting from its first page
to its last, so the search needs no notion of a cursor.

## A key that no reply showed as expired

Seed 1047967 of `outage-swarm` was a false alarm. Two writes ran before a key's deadline, the second removed its TTL, and both took 2 s to
commit. Reads of another key ordered them after a transaction that named the key, started after the deadline, and was aborted by its watch.
The model expired every overdue key that a call names, so the writes found nothing. An aborted transaction reads none of its keys.

A special case for aborts would have left the same error in `SMOVE` without a source and in similar commands. The key may now stay
whenever the call gives the same reply and changes nothing, with the key and without it. A reply that shows an overdue key is still rejected.

## Long reads

One swarm history (seed 3891 at f896ec9, 468 calls on one hash key) had no verdict after 10 minutes. It is linearizable. Three connections
delayed their replies by up to a second, so about 90 reads overlapped all writes of that time. A read that changes nothing is taken at once,
but these needed an expiry or revealed a version, so each was a choice. The search passed over an `MGET` that needed an expiry, and that was
refuted only 370 ms of history later, after every combination of the other reads.

| Rules | Steps (measured) |
|---|---|
| A read of a version follows the writes up to that version | No verdict in 250,000 |
| Reads are tried before writes | No verdict in 250,000 |
| Both | 129,088 |
| Both, and a node with a superset of the reads subsumes another | 25,286 |

The first guess was that early reads of versions were the whole cause. The order only helps a search that succeeds, so the third rule
was added for refutations; it was not measured alone. The first rule is also a stricter check: a key can no longer show the version of a
write that has not begun. The first second of that history is `crates/rushkv-check/tests/delayed_replies.jsonl`.
