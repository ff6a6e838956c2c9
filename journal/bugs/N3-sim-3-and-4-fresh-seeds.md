# Two failures among 100,000 fresh seeds

70,000 swarm seeds and 30,000 outage-swarm seeds on 6ddcf30 gave no lost write and no wrong answer. Two runs failed other checks. Their shrunk plans also fail on 07e5f73.
N3-sim-3 has [its own entry](N3-sim-3-long-requests-at-a-slow-primary.md).

| | Seed | Symptom | Failures of 30 latency seeds |
|---|---|---|---|
| N3-sim-3 | Outage swarm 951014572 | One backup was emptied, and the other cut off briefly. The primary then gets a delay of 104 ms and keeps its role. No write and read complete within 10 s | 2 |
| N3-sim-4 | Swarm 950066195 | After faults of all three members of a partition, two members stay on one of three hosts for 120 s | 1 |

## N3-sim-4

**Cause.** The only server of the third host was frozen, and a primary reported it as an unreachable learner. The plan's replacement timeout is 1 s, so that report sufficed to mark the link as lost.
The planner then avoided it for a constant 600 s, and the spread pass had no other receiver.

**Fix.** A link is avoided for ten replacement timeouts. The plan failed 15 of 300 latency seeds before, and none after. It is now a regression plan.
Test: `avoidance_of_a_link_scales_with_the_replacement_timeout`. Cost: with a short timeout, the planner tries a link that is still broken more often.

**Still open.** With the default of 60 s, nothing changes: a link that has failed for a minute is avoided for ten, because nobody probes it once the learner is replaced. No fix was tried.
Test: `known_issue_restored_link_is_avoided_for_ten_minutes`.
