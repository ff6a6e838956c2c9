# Consecutive scripts starved the large writes of their partition

- **Found by** a tester (a model) who reviewed the fix for writes behind a long script. With two clients that looped a script and 40 that wrote 2 MB values, a write got `UNCERTAIN` after 15 s. On the previous release the slowest took 2.4 s.
- **Cause:** that fix refuses large calls from 4 MiB on while a script runs. The next script and new calls passed the refused ones, without a bound.
- **Fix:** a connection refuses such calls for at most 5 s in a row, which covers one script. It then holds them in order, until its hold queue has not been full behind a script for 5 s.
- **Test:** `consecutive_scripts_refuse_large_calls_only_for_a_limited_time` covers the rule. The tester's script showed the effect: the slowest write took 6.5 s.
- **Cost:** after 5 s of scripts with a backlog of large writes, a script can again delay the other partitions of that connection, as in the previous release.
- **Rejected:** retrying the oldest call first in the client. Only 4 MiB would still pass per script, so longer scripts would cause timeouts.
