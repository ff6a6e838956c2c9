# Continuing from an incomplete history

**Problem.** A forced recovery, a salvage, a restore and a promotion each continue from a prefix of a history. Each handled versions in its own way: not at all, by losing the
offset, or by the wall clock. So a stale `RKV.IFVERSION` could succeed. Two of them also keep writes without their `RKV.ONCE` records. `rushkv-commands/src/recovery.rs` now has both rules.

## Versions

The new offset is `max(now in µs, last known version + µs since its write + 2^36)`.

| Term | Covers |
|---|---|
| `+ 2^36` | The lost writes, under any clock: 8 days at 100,000 per second in one partition |
| The elapsed time | Two restores of one backup, which would otherwise get the same versions |
| `now` | A lost part that had raised its own offset to the clock |

| Option | Verdict |
|---|---|
| Only the clock, as before | A clock that is 60 s behind reused versions |
| `max(now, version) + 2^40` | Every recovery puts the versions 13 days ahead of the clock, which the next one then cannot bound |
| A multiple of the recovery epoch | Needs no entry, but epochs also count role swaps, so the range below 2^53 limits the margin |
| The handled epoch in the low bits of the offset | Needs no load, but an offset of 0.4.0 can match by chance |
| **A hidden key with the handled epoch** | Chosen. A new primary of a partition that has ever been recovered reads it before its first write |

What remains needs two faults: a lost part that had itself raised the offset, together with a wrong clock or with a second raise within 19 hours. A backup of 0.4.0
records no key version, so its time in µs stands for it. For an archive, that time or the highest version of an archived key does. At feature version 0, payloads have no offset.

## Exactly-once records

| Option | Verdict |
|---|---|
| List the slots of lost records as lost (the tester's suggestion) | A record's slot is that of its hidden name. Without a hash tag, it says nothing about the key |
| Put the records into backups and archives | The best result, but needs two new formats, and helps no existing backup and no salvage |
| **Refuse ids without a record in the affected slots, until the lost records would have expired** | Chosen. New ids are refused too, for at most 10 minutes |

The session records of native clients are not covered. Their deadlines may be a day ahead, and a request does not say when it was first sent. A retry would need a call timeout that
outlasts the operator's salvage.
