# N5-sim-2: a key expires late after a suspension of all nodes

**Fixed** by the rule in `doubtful-expiry.md`; the regression plan is `late_expiry_after_a_suspension_of_all_nodes`. The rest of this entry precedes that fix.

Swarm seed 995068555 found it, and a model diagnosed it.

**Symptom.** A key that is set with `PX 37` by 9.345 s still exists at 9.737 s.

**Established,** with debug output in a replay:

- All nodes are suspended for 1,391 ms, until 7.363 s. Both backups stay frozen until 9.233 s, and the primary's frames to them are dropped. One takes over at 9.298 s.
- The new primary sees a step of its wall clock. It retains the former time while a voter is pending (`has_pending_voter`).
  Its earliest time is 1,391 ms behind from its first write until at least 9.725 s. Its latest time, and so the deadline, is correct.
- The checker permits a late expiry for 1 s from the end of the suspension, until 8.363 s. The server was frozen for all of that second.
  The failing read is 504 ms after it resumed.

**Not verified.** The delay probably ends with the first vote after `VOTER_TIMEOUT`, 500 ms. The server would then keep the limit of 1 s in `docs/reference/clocks.md`
if that counts from when the process runs again, but not if it counts from the end of the suspension.

**No fix was attempted.** The wait prevents an early expiry when a majority of the wall clocks jumps ahead. The checker is unchanged.

**Test.** `known_issue_key_expires_late_after_a_suspension_of_all_nodes`.
