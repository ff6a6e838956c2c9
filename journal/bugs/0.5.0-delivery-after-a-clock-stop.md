# A delivery right after a stop of both clocks was dated early

- **Found by** the author (a model) of [the fix of timestamps in a doubt](0.4.0-D16-timestamps-in-a-doubt.md). In the simulator, `XCLAIM` with a minimum of 4 s took an entry 2 s after its delivery.
- **Cause:** only a deadline made a write wait for the backups' clocks, and a timestamp did not.
- **Fix:** `get_timestamp` refuses an unconfirmed time, like `has_passed`. A blocked `XREADGROUP` was confirmed before the stop, so the write that wakes it waits instead.
- **Rejected:** a round trip of the woken request, as for `BLMOVE`. It has precedence meanwhile, so a stream with idle consumers would take one `XADD` per round trip. Waking writes share theirs.
- **Test:** `delivery_right_after_a_stop_of_both_clocks_is_not_dated_early`. Each of its two cases fails without its half of the fix.
- **Cost:** one round trip without a sync for `XREADGROUP`, `XCLAIM`, `XAUTOCLAIM`, the creation of a consumer, a writing transaction with `TIME`, and a write to a stream on which a consumer of a group is blocked. Scripts and
  `RKV.ONCE` already had it. It was not measured.

## Open: the deadline of an uncertain write

Such a stop also extends [the deadline of a native write](../write-fence.md), if the primary has heard its backups just before it: `known_issue_stop_of_both_clocks_extends_the_deadline_of_an_uncertain_write`.
An idle primary asks its backups first, which the first versions of that test ran into. The same fix would add a round trip to every native write. The acknowledgement of the entry shows the stop without that cost, but
too late: the entry is logged, and later ones depend on it.
