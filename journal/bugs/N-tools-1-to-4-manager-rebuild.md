# N-tools-1 to N-tools-4: bugs of the managers' rebuild

**Found by** two testers (models), on real processes, after the list of known bugs had been written.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| N-tools-2: Two logs that were known to be damaged became intact witnesses, and acknowledged writes vanished | Damage was recorded as "incarnations below N", and a rebuild lists every member under an incarnation above all | The file `lost-records` marks the damage until no configuration lists an earlier incarnation. While it exists, a member that a rebuild has listed reports its log as damaged | `logs_that_were_known_to_be_damaged_are_no_witnesses_after_a_rebuild` |
| N-tools-1: A server named in `--gone` returned with an abandoned history, and replaced newer writes | Without a map, the rebuild could not record its store as removed, so it registered as a new one | A store with entries waits for the map before it registers, and exits if a rebuilt map lacks it. `drain --cancel` refuses one of several stores that a rebuild has left out | `store_that_a_rebuild_has_left_out_does_not_register` |
| N-tools-3: A refused rebuild left the servers without the managers' addresses | The proposed list replaced the learned one | Servers keep both until a leader answers | `refused_rebuild_leaves_the_servers_their_learned_managers` |
| N-tools-4: With one manager's disk stalled, the rebuild timed out without a cause | That manager had the latest log, ran every survey, and could not store the result | The error names it, and says to stop it | `rebuild_names_a_manager_whose_disk_is_stalled` |
| A tester's lead, confirmed in the simulator: with the primary gone, an evicted backup confirmed the other backup's old disk, and a write was lost | Any second log counted as a witness | If a server is gone, a store that the map does not list counts only if its log is later than every member's | `evicted_backup_does_not_confirm_an_old_disk_after_a_rebuild` |
| A tester's lead, from reading: a copied directory could answer the survey for its running original | Reports were kept by store id alone | The survey fails if one store sends from two addresses | `rebuild_refuses_a_store_that_runs_twice` |

A tester proposed a new `recovery_epoch` for every partition after a rebuild without two servers. That would make every replica obsolete, and copy
all data again. Keeping the left-out stores out costs nothing, but one that runs during a *second* rebuild still answers its survey.

The marker is per store. After a rebuild it therefore also marks a partition that had been repaired before, if another had not.
