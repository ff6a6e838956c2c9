# A long request hid hanging table reads

A tester, a model that did not write the fix of H3, found it on real processes with a preloaded library that blocks reads in `engine/`.
If the first request to meet the hang was long (`EXISTS` of 6,000 uncached keys), the partition answered nothing for the 20 s of the test, and `admin status` said healthy.

The job of a long request takes the partition's cache, so no other load starts, and only load jobs were observed. That job now reports each of its loads as a step.
The time between steps does not count, because a script may run for 4 s.

Tests: `job_of_a_long_request_reports_its_loads_as_steps` and `long_request_is_stalled_only_within_a_read`. Cost: one allocation per long request.
A hang is still not detected while only key scans read the tables. They block no other request.
