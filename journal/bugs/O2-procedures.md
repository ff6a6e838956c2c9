# O2: documented procedures did not finish, or did the wrong thing

**Found by** two testers (models), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After all managers had moved, the rebuild advised data loss | Only the first `--address` learned the new managers, and it had no map | The command goes through the server with the newest map | `rebuild_at_new_addresses_uses_a_server_that_has_a_map` |
| A server that restarted during the replacement of a manager could not join | A follower forwarded only if the leader was missing from its *own* list | It forwards everything from unregistered servers, which then learn the group's addresses | `restarted_server_that_does_not_list_the_leader_registers` |
| A drain left two working servers | A new leader counts every store as working for 1 s | The decision waits until the view is complete | `new_leader_refuses_a_drain_that_leaves_two_working_servers` |
| `drain --cancel` restored an older store | `find_server` took the highest random id | It takes the record that changed last | `cancellation_by_address_restores_the_latest_removed_store` |
| The removal of a manager failed for ever after a lost reply | An unknown manager was an error | It succeeds if the last 256 events have that removal | `removal_succeeds_only_with_a_majority_of_the_former_voters_and_can_be_repeated` |
| `rushkv dev` did not start after `admin remove` | Any exit of a child was fatal | The exit of a removed server is only printed | `dev_starts_again_after_the_removal_of_a_server` |

A tester (a model) then showed that the fix of `drain --cancel` could pick a replaced store after a rebuild, which gives all records one revision. A removed store
now wins that tie. Test: `cancellation_after_a_rebuild_restores_the_removed_store_and_not_a_replaced_one`.
