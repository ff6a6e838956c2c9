# Deadlines of hash fields

## Problem

Sessions per device need `HEXPIRE`. Fourteen hash commands, scans, `DUMP`, `COPY` and `WATCH` must all agree on which fields exist, on every replica, and a hash without deadlines must cost no more.

## Options

| Option | Result |
|---|---|
| A deadline in each field's value, filtered by every reader | Changes the format of all hashes. `HLEN` and random samples need a scan, and a new primary with a slower clock would revive a field |
| **The header has the count and range of the deadlines, and the first command after the earliest deletes the expired fields** | Chosen. It reuses the path of an expired key, so the clock rules hold and no reader changes |

Deadlines are two more elements per field: one by name, one by time. The range in the header is exact, not a bound. With a bound, `SCAN` would list a key whose fields have all expired while `EXISTS` denies it.
With the exact one, `Header::is_expired` covers that case, so key scans and the sweep needed no change.

## What was nearly wrong

The deletion is part of the command's write, which has a size limit. A million fields with one deadline beside a persistent one would have made the key unreadable for ever. So one command deletes at most 131,072,
keeps that progress and fails. A hash whose fields have all expired is deleted whole at no cost.

## The sweep

The header has the earliest deadline, so the sweep sees which hashes have expired fields. Its job reads their index from the engine, and the event loop logs the deletion if the header still has the stored version.
That needs no cached element. A step deletes about 1,000 fields, and the next one for that hash follows its checkpoint. A partition is swept only if it counts an expiring key, so such hashes now count as one.

## The model

The history checker gives each field a deadline interval, and tries every choice of the fields that may have expired. Its hash has three fields, which bounds that at eight.
It is not run against Valkey, whose `HLEN` counts an expired field until that is reclaimed.

It found a wrong answer in 18 runs of its first few hundred: a key scan returned a hash after the deadline of its last field. The scan dropped the value of each header to save memory, and with it the deadlines.

## Events

Because a hash whose fields have all expired takes the path of an expired key, it also sent that key's event, `expired`. Valkey sends `hexpired` and `del`, so a subscriber of hash events missed the last field.
The header shows which deadline came first. Only the part of Valkey's suite that external servers normally skip tests this.
