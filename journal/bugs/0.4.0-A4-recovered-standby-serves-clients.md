# A forced recovery activates a standby partition

- **Found by** a model that read the code, and reproduced on real processes by the tests below. After `admin recover --accept-data-loss`, a standby answered reads and
  acknowledged writes, which `replicate` then abandoned.
- **Cause:** only a record in the partition's own data made it inactive. A partition without data has none, and a replica from before a switchover has an active one.
- **Fix:** primaries report their committed mode, and the map lists the inactive partitions. A listed partition serves nothing until the check of its last forced recovery. If it is active then, and no
  record has been written since that recovery, its first entry makes it `Empty` or `Superseded`. Each record's history has the recovery epoch of its write, so a later activation survives the check of the next primary.
- **Rejected:** holding every recovered partition of a pair until an agent has compared both sides. The recovery of the active side would need the standby.
- **Wrong guesses:** the managers first removed the extension when it became empty. A delta cannot do that, so servers kept the last partitions, which `standby-swarm` showed in 12 of 13 seeds. The check also
  waited for the cache with the ticket of a write, which only the end of that check wakes.
- **Tests:** `standby_that_loses_all_data_serves_no_client_and_is_seeded_again`, `standby_that_is_recovered_from_before_a_switchover_serves_no_client`. The simulator's standby scenario runs the reports, but no forced recovery.
- **Cost:** one command of the managers per server and change of roles. A partition that loses its data within a report of its activation stays inactive until `standby promote`.
- **Open:** the report needs feature version 2. [Attachments, switchovers and supersessions now wait for it](0.5.0-switchover-precedes-the-report-of-its-seal.md), unless the managers are down.
