# N5-ci-tools-4: tests of the tools assumed that no server becomes unfit

**Found by** a model that stalled disks during the tests: at random for up to 1.5 s, and that of `server-0` for the first 4 s.

**Cause.** The tests share a disk. A server with slow syncs becomes unfit, hands over its partitions and is evicted, as documented. These tests did not establish their preconditions.

| Tests | Failure | Fix |
|---|---|---|
| Two in `salvage.rs`, and `table_that_is_deleted_from_an_idle_server_is_noticed_without_a_read` | `admin verify` omitted the evicted server, so its tables had no keys. In the last test, the server then exited during the stall, without its marker | `checkpoint_all_members` compares a healthy cluster whose epochs do not change. `damaged_table.rs` uses it throughout |
| `recovery_promotes_an_evicted_replica_only_when_the_loss_is_accepted`, `old_directory_beside_empty_ones_waits_for_the_operator` | The surviving server had missed writes | They wait for a healthy cluster before they stop it |
| The drains in `admin.rs`, and by analogy one in `identity.rs` | `would leave 2 working servers` | They wait until the other servers are fit |
| `drain_of_*_waits_for_the_copies` | Another server was evicted between the end of the drain and the assertion | Their data is in tmpfs, if that has 8 GiB free |
| `export_command_refuses_invalid_requests` | `MOVED` | Its cluster has no failover |

No assertion or workload has changed.

**Test.** With the stall of 4 s, these tests failed 23 times in about four runs each. Afterwards each passed all of its 6 to 26 runs.
With a drain that does not wait for the copies, the test of an evicted server fails in 12 of 12 runs. That of a stopped server fails in 6 of 12, and failed in 11 of 24 before the change.

## Review

By a model that did not write the change. **The old tests were wrong, and the new ones are as strict.** Each wait precedes the fault or the drain, and `verify` was already repeated.
With a drain that does not wait for the copies, both `drain_of_*` tests failed in 2 of 2 runs.
