# `RKV.ONCE` acknowledged a script without its writes

- **Found by** a tester (a model), with a script whose garbage was near the memory limit.
- **Symptom:** 7 of 11 acknowledged writes were missing. A script above the limit was answered with "had no effect", and its write was
  committed.
- **Cause:** `execute_once` ran the command once per protocol, and kept the first reply with the second run's mutations. The runs differed
  in the phase of the hook, and `begin_run` added the first run's garbage to the second one's limit.
- **Fix:** a script runs once, in RESP3, and its reply is converted to RESP2. That conversion is exact for scripts, but not for commands
  such as `ZPOPMIN`. Those still run twice: they are functions of the view, and have no limit that depends on other state. `begin_run`
  collects the garbage of earlier runs once it exceeds the size of the idle interpreter, or 256 KiB.
- **Tests:** `once_commits_a_script_exactly_if_it_reports_success`, `garbage_of_an_earlier_script_does_not_raise_the_memory_limit`,
  `once_repeats_the_reply_of_a_script_in_either_protocol`.
- **Cost:** none; a script in `RKV.ONCE` does half the work.
