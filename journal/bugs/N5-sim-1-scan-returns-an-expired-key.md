# N5-sim-1: a scan returns an expired key

**Fixed** by the rule in `doubtful-expiry.md`; the regression plan is `scan_returns_an_expired_key`. The rest of this entry precedes that fix.

Swarm seed 995095019 found it, and a model diagnosed it.

**Symptom.** The checker reports that `KEYS` misses `{k.3.3}:s` at 6.15 s. That reply is right, because the key's deadline is 3.526 s.
The wrong reply is the scan that returns the key at 5.42 s. The checker explains that one by an order in which the key has no deadline, and so fails at the next read.

**Established,** with debug output in a replay:

- The links of the primary's only backup hold all frames for 1,957 ms, until 5.344 s. The primary's sample of the manager's clock is over 3 s old.
- After the next vote, the primary's earliest time is 1,959 ms behind its own wall clock, which is correct. It is still that far behind at 5.78 s.
- The scan uses the earliest time at its receipt, 3.069 s, and the committed time is 3.380 s. Both precede the deadline.

**Not verified:**

- The held frame probably yields a sample that is 2 s wide, and `update_range` moves the earliest time to its lower end. That needs a former bound that disagrees
  with the sample. The primary's suspension of 131 ms and its clock rate of 0.9 may be why. Shrinking did not finish in 100 s, so the necessary faults are unknown.
- Other reads probably see such keys too.

**No fix was attempted.** A higher earliest time can expire keys early, which loses data.

**Test.** `known_issue_scan_returns_an_expired_key_after_a_delayed_clock_sample`.
