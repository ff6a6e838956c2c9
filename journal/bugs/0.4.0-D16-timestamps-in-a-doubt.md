# Durations that started at a timestamp in a doubt ended early

**Found by** testers (models), with two older scripts that pass on 0.3.0, and with a step of all clocks.

**How it showed.** After a pause of 5 s with stopped monotonic clocks, `TIME` was 5 s behind, so a key with a `PXAT` derived from it was gone at once.
`XAUTOCLAIM` took an entry 3 s after its delivery, with a minimum of 12 s.

**Cause.** Since 0.4.0, a jump of all clocks is doubted for its length instead of for 0.5 s. TTLs count from the latest time, but `TIME` and deliveries
used the earliest.

**Fix.** In a doubt, `get_timestamp` is the latest time. `TIME` reports it, and deliveries and consumers store it. Idle times still end at the earliest time.
Refusing `TIME` in a doubt was rejected, because it would stop the scripts of job queues for up to a minute.

**Wrong guess.** The second script, in which a TTL of 6 s "ends after 4.2 s", shows no early expiry. It ignores the reply of its `SET`, which is now
`TIMEDOUT` after 1.2 s: two clocks that differ by 5 s cannot start a TTL of 6 s within a tenth. 0.3.0 accepted it. A copy that checks the reply passes.

**Tests.** `durations_that_count_from_a_timestamp_in_the_doubt_do_not_end_early`, `time_of_an_idle_server_follows_a_stop_of_the_monotonic_clocks`, and
`ttl_is_refused_or_lasts_if_the_wall_clock_of_the_only_backup_stops_in_a_suspension`, which also passes without the fix.

**Cost.** If the later clock is the wrong one, `TIME` is ahead during the doubt, as in Redis. A delivery does not wait for a round trip, so one right after
an unnoticed stop of both clocks of its primary can still be dated early.
