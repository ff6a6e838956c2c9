# `admin init` waits for lost servers, and blames the election

- **Found by** seed 270133072 of the swarm. `admin init` did not finish within 10 s of the last fault.
- **Cause:** the partitions had been placed, but the operator had missed the reply. Of four servers, one then lost its disk, and one returned with a disk from before it had joined. All managers restarted,
  and correctly waited for more than half of the servers. The simulated operator rebuilds the managers in that state, but decided while the server with the old disk was down, and counted it as intact.
- **Wrong guess:** the timeline has no line "this manager is the leader", which was read as a failed election. That line follows the verification of the history. `admin init` gave a real operator the same
  wrong hint: "waiting for the managers to elect a leader".
- **Fix:** `admin init` names the obstacle, as the other commands do. The simulated operator decides once each server with an old disk runs. The deadline of `admin init` and the condition of the rebuild are unchanged.
- **Tests:** `admin_init_names_the_servers_that_restarted_managers_wait_for`, and `restarted_managers_wait_for_an_old_disk_that_starts_late.json`, which failed for 9 of 16 latency seeds.
