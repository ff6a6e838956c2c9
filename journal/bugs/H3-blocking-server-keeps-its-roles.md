# H3: a server that blocked requests kept its roles

Two testers, both models, found three cases on real processes. In each, `admin status` said healthy.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A member whose table writes hung stopped all writes of its partitions | Fitness measured only the log, and peers obeyed the member's write limit of 0 | A server is unfit once writes have waited 5 s for one part of a checkpoint, until that checkpoint makes progress | `member_whose_checkpoint_hangs_leaves_until_it_ends` |
| A primary whose table reads hung served no uncached key | An overdue load only caused a probe of the log | A server is unfit while one running load has taken 3 s. Queueing and long requests do not count | `primary_whose_loads_hang_leaves_until_they_end` |
| A primary whose wall clock stood still accepted no write | Every tick saw a step, and voided the grants in flight | After eight steps in a series, the server ignores them, and requests only leases of length zero. It keeps its role | `primary_whose_wall_clock_stands_still_serves_writes` |

A checkpoint does not count while all peers limit writes too, since copies would then only add load. The simulator has the faults `StallEngine` and `StopWallClock`, in one plan of 16.

Making the server with the stopped clock unfit was rejected: servers on one host share the clock, so none would remain.

Cost: one allocation per load job. A hang is not detected while only key scans read the tables (for long requests, see `bug-N-r-clocks-2-long-request-hides-hanging-reads.md`).
