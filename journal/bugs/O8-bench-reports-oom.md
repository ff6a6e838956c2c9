# O8: `rushkv bench --history-rate` reported `OOM` refusals as violations

**Found by** a tester (a model) who filled a disk during a run. **Cause:** `OOM` was missing from the codes that mean "not applied", so the checker took it for the command's reply.

**Fix.** It is a refusal, and the checker requires that it has no effect. The simulator shares the list, where an `OOM` now counts toward an outage. **Test:**
`write_refused_on_a_full_disk_must_have_no_effect`. **Cost:** none.
