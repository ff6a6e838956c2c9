# N4-t-core-3: a sample that spanned a pause confirmed a wrong clock

- **Found by** a tester (a model), on real processes. A primary's wall clock gained 2 s during a pause of 20 s. It then expired keys 2 s early, although all other clocks were correct.
- **Cause:** the renewals that had waited in its sockets gave samples that were 22 s wide. They counted as a comparison, and their vote consumed the margin for drift,
  so the narrow samples after them were disputed as a jump.
- **Fix:** a vote consumes the margin only down to the width of the middle clocks. The first round trip of over 1 s is no comparison, and a much narrower sample causes a vote at once.
- **Test:** `wall_clock_that_drifts_during_a_freeze_of_its_server_changes_no_ttl`.
- **Cost:** after such a round trip, writes and `PTTL` wait for one more.
- **Review** by a second tester (a model): a network outage of 20 s with a clock 9% fast expired keys 2,000 ms early on 0822573, and none early in three runs with the fix.
