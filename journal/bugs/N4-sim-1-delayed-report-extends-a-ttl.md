# N4-sim-1: a delayed report of a former time extended new TTLs

- **Found by** a tester (a model), in the simulator only. It varied the plan of [seed 970006120](N4-sim-repl-1-and-2-fresh-seeds.md), and 3 of 1,500 variants still failed after 81c1592.
- **Symptom:** a wall clock was corrected by 120 ms during a freeze of its server. TTLs that other primaries started in the next second counted from a time up to 5 s ahead.
- **Cause:** the server reported a former time that was 120 ms ahead. Its frame answered one from before the freeze, so the sample was as wide as the freeze.
  The receiver took the upper bound as its latest time. No narrower report followed, because the sender had corrected itself.
- **Fix:** a report raises the latest time to at most 100 ms above the highest time that one of its samples proves. A backup answers after the arrival of a write,
  so its report still proves a time from after that arrival. The earliest time is unchanged.
- **Test:** the plan `delayed_report_of_a_former_time_extends_a_ttl`. The three variants failed 24 of 180 latency seeds before the fix, and none after it.
  On 0822573, this fix alone makes seed 970006120 and its shrunk plan pass.
- **Cost:** if the first report of a peer is delayed by over 100 ms, it has its full effect only with that peer's next frame.
- **Review** (another model, simulator only): the limit cannot expire an existing key, because expiry uses the earliest time. It can lower a new deadline only by the delay of the report, which the documented error includes.
  120 runs moved all clocks but one back by an hour, restarted a member, and added delays or freezes. No old key expired, and no completed run had a TTL that was short only with the limit.
  With delays of 300 ms between all members, five runs did not complete, and four without the limit.
