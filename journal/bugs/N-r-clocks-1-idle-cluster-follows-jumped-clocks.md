# An idle cluster followed two clocks that had jumped

A tester, a model that did not write the fix of L15, found three remaining cases on real processes with a preloaded clock library.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The clocks of the primary and one backup jumped an hour ahead. With a read every 3 s, a key of 600 s was gone within 9 s, in 3 of 3 runs | One vote without the correct clock ended the retention of the agreed time for good. After an idle period the first answer votes alone, and a peer that is late by one timeout does not vote | The server watches all its peers while it retains or disputes the time, and a peer whose probe is younger than 500 ms counts as one that may have stayed | `two_clocks_that_jump_ahead_expire_no_key_of_an_idle_partition`, `two_clocks_that_jump_ahead_expire_no_key_while_the_third_server_answers_late` |
| After the same jump the primary stopped, and all keys were gone, in 3 of 3 runs | A backup hears only its primary, so it had followed the jump. As the new primary, it ignored the correct clock as one that had jumped back | The server remembers the time that it has left, and a tie spans a clock that shows it | `backup_whose_clock_jumped_ahead_with_that_of_its_primary_expires_no_key_after_a_failover` |
| Both backups' clocks jumped by 5 s after 30 s without frames, and a TTL ended 5 s early. The documented error is 3.3 s | The margin of a vote allowed a ninth of the pause for each of the two local clocks | The drift of the local wall clock is measured, and only that much is allowed | `majority_that_jumps_by_more_than_the_drift_of_an_idle_period_moves_no_expiry` |

Cost: idle servers exchange probes while most clocks disagree with the agreed time. A pause of both clocks of an idle server that lasts between one and
two ninths of the idle period now looks like a jump of the others, so keys expire late by it until that wall clock is corrected.

A correct server that is silent for over 500 ms is no longer compared, and the others then follow their own clocks. Waiting without a limit was
rejected: after a suspension of all machines, one dead server would stop all expiry.

## Three further cases

The same tester's leads were reproduced in the simulator. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| TTLs ended up to 117 ms early after two clocks jumped by 120 ms | The margin for drift, about 14 ms, also covered jumps | It does not apply once a compared clock has jumped | `two_clocks_that_jump_by_120_ms_shorten_no_ttl` |
| A TTL ended 43 ms early with the primary's clock at half its rate | The range followed the local clock for the 100 ms between votes | A drift of 4 ms of any compared clock causes a vote | `primary_whose_wall_clock_runs_at_half_its_rate_shortens_no_ttl` |
| Keys expired when the only correct server was silent for over 500 ms | The limit above | It does not apply to a clock that has shown the former time after the jump. A server that died during a suspension has not | `two_clocks_that_jump_ahead_expire_no_key_while_the_third_server_is_silent` |

Cost: more votes while a clock drifts by over 4%. If the silent server had the wrong clock, keys expire late until it returns or is replaced.
A jump of at most 100 ms is still the permitted difference between correct clocks. A correct server that is silent from before the jump, or restarts, is not compared meanwhile.
