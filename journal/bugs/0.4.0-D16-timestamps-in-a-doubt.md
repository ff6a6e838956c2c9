# Durations that started at a timestamp in a doubt ended early

**Found by** testers (models), with two older scripts that pass on 0.3.0, and with a step of all clocks.

**How it showed.** After a pause of 5 s with stopped monotonic clocks, `TIME` was 5 s behind, so a key with a `PXAT` derived from it was gone at once.
`XAUTOCLAIM` took an entry 3 s after its delivery, with a minimum of 12 s.

**Cause.** Since 0.4.0, a jump of all clocks is doubted for its length instead of for 0.5 s. TTLs count from the latest time, but `TIME` and deliveries
used the earliest.

**Fix.** A request that stores or returns a timestamp waits in a doubt, like a short TTL. If the clocks still contradict each other after 500 ms, only a
correction may end the doubt, so the request then uses the earliest time, as in 0.4.0. A jump of all clocks is accepted within 60 s, and is awaited. `TIME` without
keys has no queue to wait in. It reports the agreed time, or the latest once no clock shows the agreed one.

**Failed attempt.** The first fix used the latest time in every doubt. A reviewing tester (a model) set one backup's clock a day ahead for 0.4 s. A Lua semaphore
then admitted a second holder, and deliveries stayed unclaimable for a day. Clients use a timestamp to end durations too, so neither end is safe. Treating a delivery
in the future as claimable was rejected, because it would be an early claim again.

**Wrong guess.** The second script, in which a TTL of 6 s "ends after 4.2 s", shows no early expiry. It ignores the reply of its `SET`, which is now
`TIMEDOUT` after 1.2 s: two clocks that differ by 5 s cannot start a TTL of 6 s within a tenth. 0.3.0 accepted it. A copy that checks the reply passes.

**Tests.** `timestamp_waits_unless_the_doubt_is_indefinite`, `timestamp_ignores_a_backup_whose_clock_is_ahead` and
`time_of_an_idle_server_follows_a_stop_of_the_monotonic_clocks`. The two tests `*_if_the_wall_clock_of_the_only_backup_stops_in_a_suspension` cover the
second script, with a TTL of 6 s and one of 60 s. They also pass without the fix.

**Cost.** After a jump of all clocks, `XREADGROUP`, claims and scripts that call `TIME` wait or get `TRYAGAIN` for the length of the jump, 60 s at most.

**Limits.** A timestamp is early while half of the clocks stay behind. [A later fix](0.5.0-delivery-after-a-clock-stop.md) covers an unnoticed stop of both clocks
of a primary. `TIME` without keys follows a wrong jump ahead of all clocks, as in Redis.
