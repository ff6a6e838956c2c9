# Writing replies stretched the turns of an overloaded server

- **Found by** a reviewer (a model), in the simulated `overload --size small`, whose processors are 20 times slower than real ones. The longest turn took 52 to 125 ms over 12 seeds; the target is 42.
- **Cause:** replies are written after the turn's time budget was last checked. Their only limit was 1 MiB times the turn's factor, however long that takes to write. 300 kB took 41 ms.
  The share of woken requests, which includes every confirmed read, did not count their replies at all.
- **Failed attempt:** the server measured the rate of its large writes, limited the replies of a turn to 10 ms at that rate, and counted those of woken requests. That gave 31 to 58 ms over the same seeds.
  It was undone: 7 of the 12 seeds still exceeded 42 ms, seed 1 rose from 33 to 47.5 ms after unrelated changes, and seed 3 newly missed the recovery targets for an unknown reason.
  In the longest remaining turns, writing replies took 11 ms, so a fix must also bound the work that precedes it.
- **Open.** The test is `known_issue_overload_without_leases_causes_long_turns`.

**Review** (by a model). The revert is complete: it restored the server's code, `fleet.rs` and the documentation to their state before the attempt.
