# A read was stale after a pause that stopped both clocks

- **Found by** a tester (a model): 22 of 335 plain pauses of a primary gave a stale read on default settings. The limit was documented, but only for blocked frames.
- **Cause:** a lease of 40 ms counts on the primary's clocks. A machine whose clocks have all stopped has no local evidence of it.
- **Fix:** `--lease-period` is 0 by default, so each read waits for a round trip that started after its arrival. Leases remain an option.
- **Tests:** `test_default_settings_survive_a_stop_and_a_drift_of_both_clocks`. The simulator's scripts use 0, and 3 of 8 swarm seeds do.
- **Cost:** one round trip per read. `docs/outages.md` has the figures.

## Faults that the setting had

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Later blocked clients overtook earlier ones | A request that blocked again left the index for a round trip | Blocking needs no confirmation, and a recheck keeps the position | `pushes_within_one_round_trip_serve_clients_in_order` |
| Idle blocked clients kept long requests from starting | Their rechecks were held reads with an old arrival | The same, and the long queue compares `held_since` | `idle_blocked_clients_delay_no_long_request` |
| 8,192 blocked calls stopped a native connection | They passed the limit as reads | The limit applies to every call that can block | `blocked_calls_never_stop_a_native_connection` |
| `KEYS` took one round trip per partition | Each page had a new arrival. The proxy also read one partition at a time | Pages share the command's arrival, and the proxy reads ahead after partitions with few keys | `one_confirmation_covers_all_partitions_of_a_scan`, `scan_reads_empty_partitions_in_parallel` |
| A new read waited for all reads that an outage had held | They shared one queue. The simulator's scripts showed it once they used 0 | The backlog moves to another queue | `new_request_does_not_wait_for_all_held_requests` |

The first version ordered blocked requests by the time at which they blocked. `RKV.AWAIT` first waits for a confirmation, so a later `BLPOP` passed it. They are now ordered by arrival.

The first guess for the slow `KEYS` was `find_scan_partition` alone. The measured 32 s came from the proxy, which never calls that function.
