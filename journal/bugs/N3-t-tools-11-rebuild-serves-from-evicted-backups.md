# N3-t-tools-11: a rebuild recovers a partition from two evicted backups

**Found by** a tester (a model). Of two remaining members, one was removed or emptied, and the other named in `--gone`. Without `--accept-data-loss`, 26 to 55 of 100 keys returned overwritten values.

**Cause.** A former member was excluded from the witnesses only if a member had an equally recent log. Only the names in `--gone` counted as lost servers.

**Fix.** If any server is gone or a member has not answered, no store outside the map's configuration is a witness, unless a log shows a later primary.
Without a recent map, a server that the map lacks and that has no entry counts as lost too.

**Tests.** `evicted_backups_are_no_witnesses_after_a_rebuild_without_any_member` and `empty_server_counts_as_gone_in_a_rebuild_without_a_map`.

**Cost.** Without a recent map, an unused spare server also counts as lost, so the rebuild may ask for `--accept-data-loss` although it loses nothing.
`store_that_a_rebuild_has_left_out_does_not_register` has such a server, and now passes that option. N3-t-tools-6 also affects a new backup whose log is ahead of all others.

**Review** by another model. Both new tests fail without the fix. `empty_server_counts_as_gone_in_a_rebuild_without_a_map` asserts the text of the new refusal.
`store_that_a_rebuild_has_left_out_does_not_register` is as strict about the registration, because the option only skips refusals and does not change the map.
It no longer showed that one gone server needs no `--accept-data-loss` without a map. `rebuild_without_a_map_needs_no_acceptance_of_data_loss_for_one_gone_server` now does.
A further cost: the option also skips the refusal of too high a `--partition-count`.

## A removed or refilled member, without a map

**Cause.** Only the map showed that a member had been removed, or emptied and given other replicas.

**Fix.** A server keeps the file `lost-members` while its map has a partition with fewer than two remaining members, and reports it in the survey. The rebuild then refuses without
`--accept-data-loss`, unless it has a recent map that shows such a partition. The tester's script with `--restart` returned 55 of 100 overwritten values before, and now ends with the refusal.

**Tests.** `rebuild_without_a_map_detects_a_removed_member` was the expected failure. `rebuild_without_a_map_ignores_removed_members_after_the_repair` covers the removal of the file.
No test refills an emptied server.

**Cost.** The survey's report has one more field at its end, which earlier releases omit. A server that stopped with the file and has received no map since causes a needless refusal.
While the file exists, each change of the map scans the partitions up to the first such one.

**Still open.** No remaining server may have stored the file: all were down from before the removal until the managers were lost, or failed to write it. Their disks then equal those of a cluster
that never had the removed server, and whose gone primary wrote nothing more. With the same options, any rule acts alike in both cases. Refusing both would demand `--accept-data-loss`
for every single gone server, which only withdraws the promise. The operator alone can tell them apart, and the manual asks to count such a server in `--servers`.
`known_issue_rebuild_without_a_map_overlooks_a_removal_that_only_a_gone_server_saw` is expected to fail.

**Review** by another model, on real processes. With an emptied and refilled member, 11 of 100 keys had overwritten values before the fix, and the rebuild now refuses.
With 3 and 5 servers, it needed no `--accept-data-loss` after the creation, a kill or a stop of all, a refill, a drain and removal, or the loss of one server.
It also works with servers of 0.2.0, which keep no such file. The former expected failure is stricter, because it asserts the text of the refusal.
