# Three of 100,000 fresh seeds failed

**Found by** the swarms of commit 2b55a581, from seed 270310000 on: 80,000 of `swarm`, 15,000 of `outage-swarm`, 3,000 of `standby-swarm` and 2,000 of `delay-swarm`. None lost a write or gave a wrong answer.
In all three, the product did what its manual says, and the simulated operator or an oracle was wrong.

| Seed | Violation | Cause | Fix |
|---|---|---|---|
| 270330072 | `admin init` times out | All managers restart with the placement in their logs, and all servers return empty. The managers must then wait for a rebuild. The operator decided against one before the election had committed the placement | It decides again if `admin init` fails, the map had no partitions, and half of the servers cannot report. `removal_during_init.json` failed for 6 of 16 latency seeds |
| 270332038 | Two members stay on one host for 176 s | The only server of the third host has a damaged table, and a forced recovery has ignored it. The managers keep its data, and the status says so. The operator followed that advice only in an unhealthy cluster | It also does while members share a host, under the same conditions. `members_stay_on_one_host.json` failed for its first seed |
| 270340132 | The restore of the archive's end is refused | A write committed while the oracle waited for the earlier ones. After a gap, its log object was uploaded before the snapshot of its generation, so the refusal was right | Within the same deadline, the oracle waits while the restore is refused and no chain has the latest write. A refusal beside a complete chain still fails at once |

The third was confirmed on b576da35 with only the new oracle: the timeline is the same, the missing snapshot follows 0.56 s later, and all restores then equal the committed writes. Later changes have altered its timing, and 40 latency
seeds of its plan did not reach that state again, so it has no regression plan. The probe `sim_archive_end_awaits_snapshot` counts it.

**Wrong guess:** the rollback of the managers in the second seed looked like its cause.

## The last fixes

Do 100,000 further seeds pass after the last changes to disk stalls, stream deliveries, retained logs and redirects? That takes over an hour on eight idle cores, so it runs on one machine with 32.

On 998f90ca, 80,000 seeds of `swarm` from 270500000, 15,000 of `outage-swarm`, 3,000 of `standby-swarm` and 2,000 of `delay-swarm` had [one failure](0.5.0-seed-270537713.md).
