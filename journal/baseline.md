# The comparison with the baseline and with Valkey

## Problem

The throughput changes were tuned on `peak.json`, on a busy machine. We needed to know what they did on a quiet one, and to
other traffic. Commit 1c20906 alternated with e5b8fd4 and 527cd2f, three runs each. This is the state before
[the second attempt at the tail](throughput.md#the-tail-second-attempt).

| System | ops/s | Seconds | Read p50 | Read p99 | Write p50 | Write p99 | Write p99.9 |
|---|---|---|---|---|---|---|---|
| RushKV, right after the preload | 850,000 | 8 | 0.43-0.60 | 1.9-188 | 2.1-2.6 | 9.8-194 | 14-246 |
| RushKV | 850,000 | 60 | 0.44-0.50 | 21-99 | 2.3-2.6 | 29-104 | 157-396 |
| RushKV | 600,000 | 20 | 0.39-0.42 | 14-24 | 1.9-2.0 | 25-36 | 47-118 |
| RushKV | 400,000 | 10 | 0.31 | 2.8-3.3 | 1.4-1.5 | 11-14 | 20-22 |
| RushKV | 212,000 | 8 | 0.29 | 1.5-1.8 | 1.6-1.7 | 5.8-8.3 | 14-20 |
| `baseline` | 850,000 | 60 | 0.48-0.63 | 9.5-196 | 3.2-4.1 | 22-203 | 129-670 |
| Valkey durable | 30,000 | 3 | 0.52-0.81 | 2.1-4.7 | 3.4-4.1 | 6.1-13 | 9.6-28 |
| Valkey durable | 60,000 | 3 | 1.4-1.5 | 2.7-4.9 | 4.4-5.0 | 7.2-12 | 9.0-23 |
| Valkey durable | 120,000 | 3 | 1.7-1.9 | 3.0-3.5 | 5.3-6.4 | 7.7-9.7 | 11-13 |
| Valkey durable | 240,000 | 3 | 1.9-2.2 | 3.5-4.2 | 6.5-8.1 | 9.7-13 | 11-16 |
| Valkey durable | 500,000 | 3 | 3.0-3.9 | 5.9-11 | 12-15 | 20-41 | 23-56 |
| Valkey volatile, 4 primaries | 750,000 | 3 | 0.65-1.1 | 3.2-4.5 | 0.66-1.1 | 3.2-4.5 | 4.7-6.2 |
| Valkey volatile, 4 primaries | 850,000 | 3 | 0.88-3.6 | 7.5-280 | 0.88-3.6 | 7.5-281 | 23-299 |
| Valkey volatile, 6 primaries, one run | 850,000 | 3 | 0.34 | 1.9 | 0.34 | 1.9 | 3.3 |

## Findings

- **The median improved; the tail did not measurably.** At 850,000 ops/s for 60 s, write p50 fell from 3.2-4.1 to 2.3-2.6 ms.
  Write p99 was 29-104 ms against 22-203 ms. Evictions up to the end of the first 9 s fell from 1,053-2,018 to 0-133.
- **Short runs misled us.** Runs of 12-15 s had shown a write p99 of 6.5-7.8 ms for the baseline outside compaction. No full
  minute came close to that.
- **Other traffic regressed.** Write p99 with large values rose from 5.6-8.9 to 28-88 ms, and with 10,000 connections from
  2.5-4.4 to 5.8-18 ms. The goodput of one hot key fell from 1.6-2.0 to 1.0-1.2 million. Only flat access clearly gained.
  The changes were not measured one by one here. Background work after the preload is a suspect, not a diagnosis.
- **Valkey is faster than we assumed.** We expected 340,000-375,000 ops/s without durability. With 4 primaries instead of 3, it held
  750,000, and with 6 it held 850,000 in the one run that finished. Durable Valkey never had a write p99 under 5 ms; the earlier
  120,000 had reads and writes in one histogram.

## What failed in the method

- The time limits were too short for cold reads with twice the keys of `flat.json` (3 of 3 runs), the 1.5 GB scenarios (2 of 3), and
  volatile Valkey with 6 primaries (2 of 3).
- The lower rates ran directly after the minute at 850,000. A fresh cluster per rate would separate their own latency from
  inherited compaction.
- Valkey ran for 3 s per rate, RushKV for 8 to 60 s.
