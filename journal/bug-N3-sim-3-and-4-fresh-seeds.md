# Two failures among 100,000 fresh seeds

70,000 swarm seeds and 30,000 outage-swarm seeds on 6ddcf30 gave no lost write and no wrong answer. Two runs failed other checks. Both are **open**:
their causes were not diagnosed, and no fix was tried. Their shrunk plans are in `crates/rushkv-sim/tests/known_issues`, and also fail on 07e5f73.

| | Seed | Symptom | Failures of 30 latency seeds |
|---|---|---|---|
| N3-sim-3 | Outage swarm 951014572 | One backup was emptied, and the other cut off briefly. The primary then gets a delay of 104 ms and keeps its role. No write and read complete within 10 s | 2 |
| N3-sim-4 | Swarm 950066195 | After faults of all three members of a partition, two members stay on one of three hosts for 120 s | 1 |

**Tests:** `known_issue_primary_with_a_delay_below_the_timeout_keeps_its_role` and `known_issue_two_members_stay_on_one_host_after_a_repair`.
