# Writing replies stretched the turns of an overloaded server

- **Found by** a reviewer (a model), in the simulated `overload --size small`, whose processors are 20 times slower than real ones. The longest turn took 52 to 125 ms over 12 seeds; the target is 42.
- **Cause:** replies are written after the turn's time budget was last checked. Their only limit was 1 MiB times the turn's factor, however long that takes to write. 300 kB took 41 ms.
  The share of woken requests, which includes every confirmed read, did not count their replies at all.
- **Fix:** the server measures the rate of its large writes, and limits the replies of a turn to 10 ms at that rate, but to no less than 64 KiB. The share of woken requests counts their replies.
- **Result:** 31 to 58 ms over the same seeds. The goodput changed by under 1% in the four seeds in which it was compared. Seed 3 now misses the recovery targets after the second overload, which all 12 met before.
  The reason was not found. The cost on real processes was not measured; the limit binds only where writing a turn's replies takes over 10 ms.
- **Open:** 7 of the 12 seeds still exceed 42 ms. In the longest of those turns, writing replies takes 11 ms, and the rest precedes it.
- **Tests:** `overload_without_leases_causes_no_reconfiguration` (52 ms before, 33 after), `known_issue_overload_without_leases_causes_long_turns`.
