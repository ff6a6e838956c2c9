# N3-r-clocks-1 and -2: `PTTL` fails under constant skew, and after consecutive steps

- **Found by** a tester, a model, on real processes, in the review of N-ci-1 and L15. Neither case failed before those fixes.
- **Skew:** with four servers whose clocks were 0, 50, 200 and 250 ms ahead, every `PTTL` and 40 of 200 `TTL` got `TRYAGAIN`, while `admin status` was healthy.
  So did `PTTL` with one of three servers 150 ms ahead, and the managers 130 ms.
- **Steps:** one server was down, and all hosts stepped by 2 s, one after another. `PTTL` failed until 1.1 s after the start or removal of that server.
- **Cause:** the readings equal those of a wrong majority, so no reply is within 100 ms in both cases.
- **Open.** No fix was attempted. A reply would bring back the wrong answer of N-ci-1, and ignoring the failed server the early expiry of L15. Both are worse, so the fixes stay.
- **Tests:** `known_issue_constant_skew_of_150_ms_in_half_of_the_clocks_fails_pttl` and `known_issue_consecutive_steps_of_all_clocks_fail_pttl_while_a_server_is_down`.
