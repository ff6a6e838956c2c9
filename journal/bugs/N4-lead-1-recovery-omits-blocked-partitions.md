# `admin recover` omitted blocked partitions

- **Found by** a model, while it checked other fixes on real processes.
- **Symptom:** for a few seconds after a change of the manager leader, the command printed `no partition needs this recovery` and exited 0, although partitions were blocked.
- **Cause:** a recovery may override a member only after 3 s of absence, which a new leader counts from its election. Without a list of partitions, the command silently skipped the others.
  The same held for 3 s after any failure, so a preview could also list too few.
- **Fix:** while such a partition is blocked, the command fails and asks for a retry.
- **Test:** `new_leader_omits_no_blocked_partition_from_a_recovery`.
- **Cost:** one recently blocked partition delays the recovery of the others by up to 3 s, unless they are named.
