# N-ci-1: `PTTL` reported 0 for a key with 430 ms left

**Found by** swarm seed 19816, in the full CI (1 of 48,000 seeds). The primary had one backup and no manager, and its wall clock jumped an hour ahead.

**Cause.** `TTL` and `PTTL` subtracted the latest time of the range, whereas keys expire by the earliest. The code of 5d6e683 does the same.

**Fix.** They subtract at most 100 ms more than the earliest time. Among correct clocks nothing changes, so a new key still never reports more than its TTL.

**Tests.** The plan `ttl_during_a_tie_with_a_clock_that_is_ahead`. `ttl_counts_from_the_latest_time_and_ends_by_the_earliest` required the 0, and now requires the time until the key expires, less 100 ms. A second model reviewed that change.

**Cost.** If the clock that is ahead is the correct one, the reported TTL is too long until the earliest time catches up.
During a tie, a new key reports more than its TTL. Outage-swarm seed 17442 had the same cause.

**Open.** The reviewer read that a backup executes with the latest time as `now`, so its replies are still too short. Not reproduced, and no fix was tried.
