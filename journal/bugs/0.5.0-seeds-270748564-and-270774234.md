# Two of 100,000 fresh seeds fail on the final code (open)

**Found by** the swarms of a61869a8: 80,000 seeds of `swarm` from 270700000, 15,000 of `outage-swarm`, 3,000 of `standby-swarm` and 2,000 of `delay-swarm`. No fix has been tried, and neither cause is established.

| Seed | Violation | What is known | Test |
|---|---|---|---|
| 270774234 | A pipeline got `TRYAGAIN` twice and `TIMEDOUT`, and its next write was applied. A library would repeat that pipeline | The server forwarded requests while the partition recovered from an outage of 8 s. The seed passes on b576da35, so this may be a regression. Its plan fails for 1 of 600 seeds here, and for none there | `known_issue_write_applies_behind_a_retryable_error_of_its_pipeline` |
| 270748564 | A partition with three members served no write and read for 10 s after the last fault | The plan limits the hold queue to two requests, and two servers kept refusing requests because it was full. It fails on b576da35 too | `known_issue_partition_refuses_requests_while_a_tiny_hold_queue_stays_full` |
