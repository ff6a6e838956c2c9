# N5-sim-3: an unlinked peer prolongs a clock disagreement

**Fixed** by the rule in `doubtful-expiry.md`; the regression plan is `clock_disagreement_with_an_unlinked_peer`. The rest of this entry precedes that fix.

Found by the simulator's swarm, seeds 995057602 and 995088403, and diagnosed by a model.

## Symptom

The cluster is not healthy 120 s after the last fault. Every server is up, every partition has three members, and all wall clocks are correct.
The only warning is `TTL and PTTL fail on server-0:7000 because wall clocks disagree`, and its advice does not apply.

## Established

Temporary builds printed the status and each vote. Both seeds and the shrunk plan end in the same state:

- All servers were suspended for under 300 ms at a time. One retains a former offset with `is_confirmed` set, so its range is 138 to 196 ms wide.
- A peer is in that server's `failed_voters`, and is up again but no longer linked to it. `update_failed_voters` accepts samples only of linked peers, so
  `has_missing_voter` stays true, and `find_retained_offset` keeps the offset until `FAILED_VOTER_TIMEOUT` (600 s).
- With a convergence deadline of 900 s, all three runs pass every check, and end after 606 to 607 s.

The shrunk plan has no step of a wall clock. It fails with 15 of 51 latency seeds, and with 0 of 50 without its suspension of 159 ms.
In a variant with a longer fault phase, a later restart of server-1, which the warning of the shrunk plan names, reduces the failures from 16 of 50 to 2 of 50.

## Not established

- Why the former offset counts as confirmed after a suspension. The guess is that a sample with a long round trip agrees with both times, and hides the jump of its clock.
- Why two runs still fail after the restart. Another server may retain the offset.
- Whether real processes show it. Only the simulator was run.

## Why it is open

No fix was attempted, for lack of time to test one. Forgetting a failed voter as soon as it is up could expire keys early, because its clock may be the only correct one.
A fix should probably keep requesting samples from failed voters that are unlinked, and count them in the vote.

## Test

`known_issue_unlinked_peer_prolongs_a_clock_disagreement` in `crates/rushkv-sim/tests/command_line.rs` runs the shrunk plan of seed 995057602.
The convergence violation now includes the warnings of the status, so that the test can match this one.
