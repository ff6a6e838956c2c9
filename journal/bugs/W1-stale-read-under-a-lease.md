# A read was stale after a pause that stopped both clocks

- **Found by** a tester (a model): 22 of 335 plain pauses of a primary gave a stale read on default settings. The limit was documented, but only for blocked frames.
- **Cause:** a lease of 40 ms counts on the primary's clocks. A machine whose clocks have all stopped has no local evidence of it.
- **Fix:** `--lease-period` is 0 by default, so each read waits for a round trip that started after its arrival. Leases remain an option.
- **Tests:** `test_default_settings_survive_a_stop_and_a_drift_of_both_clocks`. The simulator's scripts use 0, and 3 of 8 swarm seeds do.
- **Cost:** one round trip per read. See the measurement below.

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

## Measured cost

5d6e683 against a7e28e7, three alternating runs each on an idle machine with 32 cores, six servers on 9 of them. The new build has all fixes of this round up to then, among them the extra round trip
of writes with a TTL, so the figures do not isolate the lease. Times are in milliseconds.

| Workload, ops/s | Read p99, old | New | Write p99, old | New |
|---|---|---|---|---|
| `peak.json`, 200,000 | 0.45 to 0.53 | 0.99 to 1.25 | 1.97, 5.75, 4.82 | 5.94, 5.04, 3.10 |
| 600,000 | 0.70 to 0.94 | 3.6, 53, 3,203 | 2.1 to 2.7 | 5.5, 104, 2,070 |
| 850,000 | 1.28, 1.70, 5.62 | 1 to 10 s; 716,000, 746,000 and 850,000 ops/s served | 3.63, 4.86, 8.97 | 1 to 10 s |
| `skewed.json`, 200,000 | 0.48 to 0.53 | 0.81 to 1.20 | 1.90 to 2.18 | 1.80 to 2.63 |
| 400,000 | 0.56 to 0.64 | 1.25 to 1.85 | 1.75 to 2.15 | 2.23 to 3.37 |

No run had a failover. The brief's peak on 9 cores is no longer served on default settings.
