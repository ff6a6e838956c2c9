# N-ci-1: `PTTL` reported 0 for a key with 430 ms left

**Found by** swarm seed 19816, in the full CI (1 of 48,000 seeds). The primary had one backup and no manager, and its wall clock jumped an hour ahead.

**Cause.** `TTL` and `PTTL` subtracted the latest time of the range, whereas keys expire by the earliest. The code of 5d6e683 does the same.

**First fix, since undone.** They subtract at most 100 ms more than the earliest time. Among correct clocks nothing changes, so a new key still never reports more than its TTL.

**Tests.** The plan `ttl_during_a_tie_with_a_clock_that_is_ahead`. `ttl_counts_from_the_latest_time_and_ends_by_the_earliest` required the 0, and now requires the time until the key expires, less 100 ms. A second model reviewed that change.

**Cost.** If the clock that is ahead is the correct one, the reported TTL is too long until the earliest time catches up.
During a tie, a new key reports more than its TTL. Outage-swarm seed 17442 had the same cause.

## Second attempt

Swarm seeds 7554, 33203 and 34946 showed that the first fix was worse than the bug. Just after a suspension of all machines, `PTTL` reported 2,164 ms for a key with
under 421 ms left, because the earliest time was about to catch up. The holder of a lock would rely on time that it does not have. `TTL` and `PTTL` count from the latest time again,
and `ttl_counts_from_the_latest_time_and_ends_by_the_earliest` has its original values.

**Fix.** While the range is wider than 100 ms, a backup leaves these commands to the primary, which compares three clocks. The primary holds them, and all scripts, until its backups have answered.

**Tests.** `backup_whose_compared_clocks_disagree_reports_no_short_ttl`, `primary_whose_clock_jumped_ahead_reports_a_ttl_only_after_its_backups_have_answered`, and the plan `ttl_is_reported_just_after_a_suspension`.

**Cost.** A redirect or a round trip, only while clocks disagree. The manager cannot replace that round trip.

**Left open by this attempt.** A primary with two clocks and no manager reads the same after a jump of one clock as after a stop of the others, so no reply is exact in both cases. Holding the reply
until the tie ends was rejected, because one wrong clock would stop all scripts. `known_issue_primary_with_two_clocks_of_which_one_is_ahead_reports_a_short_ttl` shows it.

**Changed check.** The history checker already let a TTL end late if its write coincided with such a tie during an injected jump ahead. Under the same
conditions, and by the same amount, it now accepts a short `PTTL`. That is weaker than before. The upper bound of `PTTL` and the earliest expiry are unchanged.

**Review of that change,** by a second model, from the code alone. The former check was not wrong. No number is exact during the tie, but `PTTL` could fail with
`TRYAGAIN` or wait, and only scripts that call it would need to fail. That fix is untried, so the exemption excuses an open bug. It is also wider than necessary, and has not been narrowed:

- The probe of a tied write excuses a short `PTTL`, and the probe of a tied `PTTL` or script excuses a late expiry of an overlapping write.
- Only the time of a probe is recorded, so a tie at one server excuses concurrent calls in every partition.

## Third attempt

**Fix.** The handler computes its result from both ends of the range. If they differ while clocks disagree, it aborts the whole command, transaction or script
without an effect. The request waits in a queue of its own, and gets `TRYAGAIN` once the disagreement is 3 s old, which outlasts a suspension and a dispute. `EXPIRE` with
`GT` or `LT` had the same fault, and follows the same rule. A range that only the round trips have widened is no disagreement.
A backup whose clock had jumped with its primary's also reported a short TTL. It now learns the former time from that primary (see L15).

**The history check is strict again.** The exemption and its probe are removed.

**Tests.** `request_that_depends_on_a_remaining_ttl_fails_without_effect_during_a_tie` replaces the known failure. Also `ttl_waits_for_the_end_of_a_short_tie_and_delays_no_other_connection`,
`backup_whose_clock_jumped_ahead_with_that_of_its_primary_reports_no_ttl` and `batch_ends_before_a_ttl_that_depends_on_disagreeing_clocks`. The two tests `ttl_is_reported_*` guard against needless refusals.
On real processes, with two clocks 60 s apart, `TTL` returned 539 instead of 599, and now gets `TRYAGAIN`.

**Cost.** These commands fail for as long as the clocks disagree, which includes two hosts that are over 100 ms apart without a manager on a third. The replies behind one on its connection wait
for up to 3 s. The proxy retries for 15 s, and then also fails the commands that were pipelined behind it in its slot.

**Review,** by a second model. The history checker is identical to its version before the exemption. The three new simulator tests of the refusal fail without the fix.
See [the measured cost](N3-r-clocks-ttl-fails-under-skew.md).
