# The sweep took hours, and `expired` events were late

- **Found by** testers (models). Counts included expired keys for hours, and a new primary sent no timely event for the deadlines of its predecessor.
- **Cause:** the sweep paused for 100 ms after each step unless a tenth of its keys had expired. Only writes set the timers of events.

| Option | Why not, or why |
|---|---|
| A stored index of deadlines | A new format, and an engine write for each write with a TTL |
| The earliest deadline per range of keys, in memory | Keys are ordered by hash, so every range soon has a due key |
| A higher constant rate | The main job would pay for it although nothing expires |
| Timers on the backups | Work for each applied entry, and no help after a restart or a copy |
| **A rate that follows the size of the data and the idle time of the disk, while keys expire** | Chosen. No write does anything new |

- **Fix of the rate:** for 64 steps after an expired user key, the pause is that of a pass in 10 minutes. It is at least the duration of the step, times one more than the loads that clients started during it,
  and never above the former 100 ms. For 10 GB of primaries that is 17 MB/s (extrapolated). A server with fewer than 3 million keys and 1.5 GB is unchanged.
- **Fix of the events:** while there are subscribers, each step reports the deadlines that it reads. A promotion or the first subscriber requests a checkpoint, and then two passes without the floor of 10 minutes.
- **Not measured:** a large store, and the effect on its latency while keys expire.
- **Open:** events wait for the first pass, and a saturated disk keeps the former rate. `known_issue_large_values_slow_the_sweep` still fails.
- **Tests:** `the_sweep_aims_at_the_duration_of_a_pass_while_it_finds_expired_keys`, `expired_event_is_on_time_after_a_change_of_primary`, `expired_event_is_on_time_for_a_key_from_before_the_subscription`.
