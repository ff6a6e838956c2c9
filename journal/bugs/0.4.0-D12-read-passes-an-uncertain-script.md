# A read passes an uncertain script that is still running

- **Found by** a tester (a model). The proxy reported a script of 2.5 s as `UNCERTAIN`, a read at the primary showed its key unchanged, and the script then wrote it.
- **Cause:** the primary checks a write's deadline at its start, and orders reads behind it once it is logged. A long write is neither for as long as its job runs.
- **Fix:** it gets the hold that a long forwarded write already has, from its deadline on. Later requests of its slot wait until it is logged or refused.
- **Rejected,** by reasoning: checking the deadline again before the write is logged. The deadline is at 9/11 of the timeout, so scripts of 1.2 to 1.5 s would never succeed.
- **Test:** `test_read_does_not_pass_an_uncertain_script_that_is_running`.
- **Cost:** reads of that slot wait from about 1.2 s after the script's start until its end. Other slots and short writes are not affected.
