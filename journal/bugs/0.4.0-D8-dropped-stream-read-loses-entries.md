# A dropped `XREADGROUP` with `NOACK` loses its entries

**Found by** a tester (a model). Thirty timeouts of 1 or 2 ms around the future of the native client lost over half of 2,000 entries.

**Cause.** The client put back only the items of lists and sorted sets, and discarded any other reply.

**Fix.** The client retains the attempt, and its next read with the same group, consumer, count and streams takes it over. Rewinding the group was rejected: it would repeat the entries that other consumers have read since.
Without `NOACK`, the pending entries of the group already keep them, and a retained reply could duplicate what another consumer has claimed.

**Cost.** One reply per dropped future stays in memory until the next such read. It ends with the program, as `NOACK` permits.

**Test.** `next_read_with_noack_receives_the_entries_of_a_dropped_one`.
