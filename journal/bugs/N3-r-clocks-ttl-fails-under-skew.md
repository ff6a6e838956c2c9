# N3-r-clocks-1 and -2: `PTTL` fails under constant skew, and after consecutive steps

- **Found by** a tester, a model, on real processes, in the review of N-ci-1 and L15. Neither case failed before those fixes.
- **Skew:** with four servers whose clocks were 0, 50, 200 and 250 ms ahead, every `PTTL` and 40 of 200 `TTL` got `TRYAGAIN`, while `admin status` was healthy.
  So did `PTTL` with one of three servers 150 ms ahead, and the managers 130 ms.
- **Steps:** one server was down, and all hosts stepped by 2 s, one after another. `PTTL` failed until 1.1 s after the start or removal of that server.
- **Cause:** the readings equal those of a wrong majority, so no reply is within 100 ms in both cases.
- **Fix of the skew:** a TTL starts at the latest time and is measured from it, so a range that does not change causes no error. `SkewDetector` accepts a range of up to 500 ms
  after 2 s, unless an observed jump ahead began it. The bounds, and so expiry, are unchanged, and so is the history checker. On real processes, no `PTTL` failed in 12 clusters with three constant skews.
- **Failed attempts:** a tolerance of 50 ms, and then of 100 ms, around the first vote passed in the simulator and failed on real processes. A bound alternates between two clocks that agree
  with each other, so the detector now uses the midpoint of its values.
- **Cost:** the first requests wait about 2 s. A TTL from before a slow drift or an unobserved jump can be reported up to 500 ms short, where it got an error.
  A wider skew, or one from an observed jump ahead, still fails.
- **The steps stay open.** No fix was attempted. A reply would bring back the wrong answer of N-ci-1, and ignoring the failed server the early expiry of L15. Both are worse, so the fixes stay.
- **Tests:** `ttl_is_reported_with_a_constant_skew_of_150_ms_in_half_of_the_clocks`, `tie_reports_a_ttl_after_slow_drift_but_not_after_a_jump_ahead_fast_drift_or_over_500_ms`,
  `known_issue_ttl_from_before_a_slow_drift_is_reported_short` and `known_issue_consecutive_steps_of_all_clocks_fail_pttl_while_a_server_is_down`.

## Review of the rule for a constant skew

A tester (a model) checked about 29,000 replies on real processes, and found none that the rule makes too long. If clocks return to a corrected skew about 3 s later,
`PTTL` was short by that skew in 2 of 13 runs, although the jump was observed. `record_vote` probably keeps `constant_range` after a jump. That is open, within the listed 500 ms.

## The rule for a constant skew is removed

- **Reason:** it exchanged an error for a wrong answer. A deadline does not record the width of the range at the start of its TTL. The same deadline and readings thus need
  two replies that differ by the skew, depending on whether the TTL or the skew came first. The stale `constant_range` is gone with `SkewDetector`.
- **Rejected:** the key's version does not date its TTL, because `INCR` changes only the version. A server's memory of the skew's start does not survive a restart or a failover.
  Storing the width with each deadline would be exact, but changes the formats of the log and of the engine. It was not attempted.
- **Cost:** N3-r-clocks-1 is open again. `PTTL`, and `TTL` where the bounds round differently, fail under a tie of 100 to 500 ms too.
- **Tests:** `tie_reports_no_short_ttl_after_a_drift_or_a_jump` replaces the test of the rule and its known failure. The test of a constant skew is now
  `known_issue_pttl_fails_with_a_constant_skew_of_150_ms_in_half_of_the_clocks`.

## The status shows a tie

A heartbeat has a new trailing field, which earlier releases ignore. While a primary refuses TTLs, the status has a warning and is not `healthy`, so a rolling restart waits for the clocks.
That server probes its peers with each heartbeat, so the warning ends in an idle cluster too. Test: `status_is_unhealthy_exactly_while_a_primary_refuses_pttl`.

## Failed attempt for the consecutive steps

A silent server no longer retained the former time once the manager's clock had left that time too. The known failure no longer got `TRYAGAIN`, but keys expired an hour early in
`two_clocks_that_jump_ahead_expire_no_key_if_the_third_server_was_already_silent` and `two_clocks_that_jump_ahead_expire_no_key_after_a_restart_of_any_member`.
The first has the same sequence of events as the known failure, so no rule passes both. The attempt is undone.

## Review of the removal and of the status

A second tester (a model) ran four servers under load. Clock errors of ±45 ms, one clock 300 ms ahead and a step of all clocks back by 1 s caused no clock warning, and a rolling restart under ±45 ms finished.
A tie of 150 ms caused the warning after about 3 s. Rolling upgrades from 5d6e683 and 0822573 passed with the managers first and with the servers first. The warning needs both to be upgraded.
The field is optional, like the four before it, so the protocol keeps its version.

`tie_reports_no_short_ttl_after_a_drift_or_a_jump` keeps all five cases of the two former tests, and requires `TRYAGAIN` in each, so it is stricter about wrong answers.
The lost availability is in the known failure, whose body is unchanged.
