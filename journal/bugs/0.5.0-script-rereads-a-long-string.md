# A script that allocates nothing held the event loop for seconds (partly open)

- **Found by** a tester (a model). One `EVAL_RO` that calls `lower` 5,000 times on 60 KB, or converts a literal of 200 KB to a number 30,000 times, used 0.8 to 3.4 s of the event loop. The primary was replaced in 5 of 5 runs.
- **Cause:** a run on the event loop was charged for its allocations, and for one pass over its new data per 256 instructions. A result that is already interned, a comparison and a conversion allocate nothing, and each reads a whole string.
- **Fix:** on the event loop, a long string that is computed again is charged like a new one. Beyond about 2 MB it fails like an allocation, at once, and the script moves to a job.
- **Failed attempt** (22d63fe3): each instruction was charged for the longest string of its script, which also covers comparisons and conversions. A second tester (a model) measured that a script which decodes 10 KB of JSON lost two thirds
  of its throughput, and that one without keys was refused with a value of 50 KB, which an older reproduction also showed. It still let 400 KB hold the loop for 170 ms, because a charge came only every 256 instructions.
- **Cost:** a script without declared keys has the same bound before its first key. A third tester (a model) measured that 100 calls of `lower` there are refused from 10.7 KB, against 307 KB before.
- **Open:** comparisons and conversions. They are in Lua's `lvm.c` and `lobject.c`, and call nothing that can charge them.
- **Tests:** `only_a_loop_that_copies_a_long_string_moves_its_script_to_a_job`, and `known_issue_conversions_of_a_long_string_hold_the_event_loop`.
