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
