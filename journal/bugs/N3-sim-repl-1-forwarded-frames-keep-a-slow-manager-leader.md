# Forwarded frames keep a slow manager leader in its role

- **Found by** the regression plan `leader_whose_hellos_expire_keeps_its_role`, in 1 of 100 latency seeds, after a change of the failover had shifted its timing.
- **Symptom:** a leader with a delay of 444 ms kept its role for 9.4 s, and a partition was down for over 10 s.
- **Cause:** followers forward the frames of unregistered servers, and all frames if the leader joined later. The leader counted each copy toward its reach, so the
  faster followers seemed to lose messages.
- **Fix:** only frames that come directly from a server count. The leader of that seed yields after 4.3 s. There is no known cost.
- **Test:** `forwarded_frames_do_not_count_toward_the_reach_of_the_leader`.
