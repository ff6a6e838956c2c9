# The comparison with the baseline and with Valkey

## Problem

The throughput changes were tuned on `peak.json`, on a busy machine. We needed to know what they did on a quiet one, and to
other traffic. Commit 1c20906 alternated with e5b8fd4 and 527cd2f, three runs each. `docs/performance.md` has the tables.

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
