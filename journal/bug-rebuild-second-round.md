# Four bugs of the managers' rebuild

**Found by** two testers (models), on real processes, after the list of known bugs had been written.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two logs that were known to be damaged became intact witnesses, and acknowledged writes vanished | Damage was recorded as "incarnations below N", and a rebuild lists every member under an incarnation above all | The file `lost-records` marks the damage until no configuration lists an earlier incarnation. While it exists, a member that a rebuild has listed reports its log as damaged | `logs_that_were_known_to_be_damaged_are_no_witnesses_after_a_rebuild` |
| A server named in `--gone` returned with an abandoned history, and replaced newer writes | Without a map, the rebuild could not record its store as removed, so it registered as a new one | A store with entries waits for the map before it registers, and exits if a rebuilt map lacks it. `drain --cancel` refuses one of several stores that a rebuild has left out | `store_that_a_rebuild_has_left_out_does_not_register` |
| A refused rebuild left the servers without the managers' addresses | The proposed list replaced the learned one | Servers keep both until a leader answers | `refused_rebuild_leaves_the_servers_their_learned_managers` |
| With one manager's disk stalled, the rebuild timed out without a cause | That manager had the latest log, ran every survey, and could not store the result | The error names it, and says to stop it | `rebuild_names_a_manager_whose_disk_is_stalled` |

The marker is per store. After a rebuild it therefore also marks a partition that had been repaired before, if another had not.
