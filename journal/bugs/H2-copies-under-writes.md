# H2: a new copy never caught up under steady writes

**Found by** three testers (models), on real processes.

## The copy restarted for ever

The primary freed the entries after the snapshot once they exceeded `retained_log_bytes`. It now keeps four times that for learners that confirm
chunks or entries, makes their copies urgent above one budget, and slows their partitions above two (`protocol/learner_log.rs`).

- A rate in proportion to the free memory, as beside a log replica, falls exponentially, and would stop a partition within two minutes. Dividing by the
  elapsed time as well makes it fall with the square of the time.
- The pacing lasts until the learner has caught up. If it ended below two budgets, writes that are faster than the catch-up would stay there for ever.
- Writes never stop: 4 KiB/s, and one write per 2 s, always pass. A copy so slow that these fill the memory still restarts. Only a log on disk would remove that bound.

Tests: `writes_slow_down_until_the_copy_has_ended`, `learner_without_progress_stops_delaying_writes`.

## A distant learner was never admitted

Commits waited only for a learner within 4 ms of the commit point. The primary now measures the lag, and waits for twice that plus 10 ms. The rule for
admission is unchanged. Test: `distant_learner_is_admitted_under_steady_writes`. Cost: one pause of the commits, as long as the lag.

## Large values (also C3)

Reads, windows and pieces counted chunks, and a chunk holds a whole value. Each now has a size too, and a receiver with a full buffer confirms nothing.
Test: `receiver_of_large_values_buffers_few_of_them`.

## Many compressible partitions (TC5)

A copy took slots by its compressed size, so 64 of them buffered two pieces each. A small copy now needs one of four buffer slots beyond 512 KiB, and the rate limit is
charged the real size of a chunk. Test: `receiver_buffers_few_small_copies_at_once`. The script's peak fell from 266 to 476 MiB to 133 MiB.

A first attempt had a byte budget, above which each copy wrote what it held. Its script did not finish within 120 s on busy cores, probably because nearly every chunk became a table.
