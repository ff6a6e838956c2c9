# Loads from the device

## Problem

A load that missed the page cache blocked a read thread for each block: four context switches, and 60 to 140 µs of CPU depending on the machine. A saturated event loop
ran nearly all cached loads itself, because it passed them on only above 32 per turn. Filters and indexes had a fixed twentieth of the memory, and each load reread what did not fit.

**Roofline.** 8 µs for a batched read of 16 KiB, and 10 µs for the filters, the checksum, the decompression and the entries.

## Design

A scan that lacks a block requests it and fails. The driver reads the block through io_uring, and attempts the scan again; decoded blocks are kept between attempts.
Once the header of a collection is known, the blocks of all runs are requested together. The store sees only a `ScanJob`, which replaces its separate path for inline loads.

| Option | Result |
|---|---|
| An asynchronous table reader | Not built. A second attempt repeats only the searches, and the blocking reader stays the same code |
| A block cache that a prefetch fills | Not built. It needs a lock, and its own memory |
| Only read threads, each with a ring | At a moderate rate a batch has one or two loads, so it saves little: 45 µs instead of 60 |
| Only the event loop | The least CPU, but it saturates the loop |
| The loop for up to 8 loads per turn, otherwise threads with 16 to 32 each | Chosen. With one core, the limit stays 32 |

Without io_uring, the failed attempt of a buffered read still starts the read, so a batch overlaps its reads too.

Filters and indexes may take three times the engine's share, 28% of the memory, and the monitor shrinks the object cache by what they use. They need about 12 MB per GB of primaries' data (calculated).
No run here had enough data to exceed the former limit, so that gain is not measured.

## Results

RESULTS
