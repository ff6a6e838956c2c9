# Open outages that got a test

Models found these in earlier runs and reviews. No fix was tried; each now has a simulator script that is expected to fail.

| Bug | Why it stays | Test |
|---|---|---|
| K4: a server that waits for a core loses its roles | Its peers see the same silence as after a freeze, so a longer timeout would slow every failover | `known_issue_primary_that_waits_for_a_core_loses_its_role` |
| K17: a server that stalls repeatedly is readmitted late | Without the backoff, each of its stalls delays writes | `known_issue_server_that_stalled_repeatedly_is_readmitted_late` |
| A read of a newly expired key gets `TRYAGAIN` while both backups are frozen | Without a commit, a successor with a slower clock could return the key again | `known_issue_read_of_a_newly_expired_key_needs_a_backup` |

K16, a lossy server that kept a primary in 1 of 1,500 runs, no longer reproduces: the plan `lossy_primary_keeps_its_role` passed 6,000 latency seeds. The change that ended it was not identified.
