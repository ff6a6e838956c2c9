# O6: the status and its page said false things

**Found by** testers (models) who compared the status with real requests. `bug-O6-alerts.md` has the alerts.

| It said | Cause | Now | Test |
|---|---|---|---|
| Healthy, while full disks refused every write | Health meant only redundancy | The headline and each partition show a full disk. The JSON field `healthy` keeps its meaning, which the health loop needs | `a_full_disk_of_any_member_...` |
| "No action needed" for a stuck learner | Nothing measured progress | After 30 s without a new maximum of sent bytes it names the learner. One that has not started inherits the progress of the copies that it waits for | `learner_without_progress_needs_action` |
| "Down; start it" and "not serving" for a server that only the managers miss | Silence was taken for death | "Down or cannot reach the managers", and "service unknown" if all backups work and keep that primary | `service_of_a_primary_that_only_the_managers_miss_is_unknown` |
| The same for a stalled disk, and nothing after 60 s | Unfit targets shared the text, which ended with their replacement | "Unfit", and a warning that lasts | `server_with_a_stalled_disk_is_shown_as_running` |
| Ops/s without reads at backups | Only primaries reported | A trailing field of the heartbeat | `rates_include_reads_at_backups` |
| Ten times the rate at a failover, and 0 after an election | It used early reports, and absent ones | Only reports of a whole interval count, and the total is "unknown" until each partition has one | `rate_neither_jumps_...` |
| "Partitions keep serving" without managers and one server | A fixed text | It gives the condition | None; the text is a constant |

`RushKVPartitionsUnavailable` still counts partitions whose service is unknown, because nothing can repair them in that state. **Cost:** a few bytes per heartbeat.
