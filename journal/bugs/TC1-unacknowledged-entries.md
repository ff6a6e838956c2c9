# TC1, TC2, TC6: writes that could not commit filled a primary's memory

**Found by** a tester (a model), on real processes (N-core-1 and N-core-2).

- With one server down and the disk of a second stalled, the third reached 1.4 GiB of a 1 GiB budget, and aborted at a frame of 269 MB.
- Without managers, the uncommitted writes of blocked partitions filled the cache, which then held the writes of healthy partitions.
- A slow member with a full disk kept receiving new data.

**Cause.** Uncommitted entries had a bound per partition only, a retransmission had none, and the limits that a member reports applied only
while it was healthy.

**Fix.** Each tick counts the bytes that every member has not synced. Above half a checkpoint in all, the partitions of a member that lacks more than its
share hold their writes. A frame takes no further entry from 8 MiB on. The write limit and the full disk of a member count unless it is silent.
A partition that holds writes no longer counts as making progress, or it would not ask for a log replica.

The report suggested holding every partition that has an uncommitted entry. That would leave healthy partitions one write per round trip, and
blocked ones an entry each, so the count is per member.

**Tests:** `stalled_member_bounds_uncommitted_writes_and_stops_no_other_partition`, `retransmission_to_a_member_takes_several_frames`,
`limits_of_a_slow_member_apply`. The first script now peaks at 254 MiB.

**Cost.** A server has at most 23 MiB in flight with `--memory 1GiB`, counting each backup. A write above that delays the other partitions of its members until they have synced it.
