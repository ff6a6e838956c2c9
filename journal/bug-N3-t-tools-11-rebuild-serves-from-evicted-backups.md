# N3-t-tools-11: a rebuild recovers a partition from two evicted backups

**Found by** a tester (a model). Of two remaining members, one was removed or emptied, and the other named in `--gone`. Without `--accept-data-loss`, 26 to 55 of 100 keys returned overwritten values.

**Cause.** A former member was excluded from the witnesses only if a member had an equally recent log. Only the names in `--gone` counted as lost servers.

**Fix.** If any server is gone or a member has not answered, no store outside the map's configuration is a witness, unless a log shows a later primary.
Without a recent map, a server that the map lacks and that has no entry counts as lost too.

**Tests.** `evicted_backups_are_no_witnesses_after_a_rebuild_without_any_member` and `empty_server_counts_as_gone_in_a_rebuild_without_a_map`.

**Cost.** Without a recent map, an unused spare server also counts as lost, so the rebuild may ask for `--accept-data-loss` although it loses nothing.
`store_that_a_rebuild_has_left_out_does_not_register` has such a server, and now passes that option. N3-t-tools-6 also affects a new backup whose log is ahead of all others.

**Still open.** Without a recent map, nothing shows a removed member, or an emptied one that has received other replicas since. A fix needs the configuration on the servers' disks, which was not attempted.
`known_issue_rebuild_without_a_map_overlooks_a_removed_member` is expected to fail.

**Review** by another model. Both new tests fail without the fix. `empty_server_counts_as_gone_in_a_rebuild_without_a_map` asserts the text of the new refusal.
`store_that_a_rebuild_has_left_out_does_not_register` is as strict about the registration, because the option only skips refusals and does not change the map.
It no longer showed that one gone server needs no `--accept-data-loss` without a map. `rebuild_without_a_map_needs_no_acceptance_of_data_loss_for_one_gone_server` now does.
A further cost: the option also skips the refusal of too high a `--partition-count`.
