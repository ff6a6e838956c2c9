# N2-r-manager-1: in a stable cluster, a manager's stalled disk raises no alert

**Found by** a reviewer (a model), who removed the status requests from the script of N2-t-tools-3. `cluster_down_managers` stayed 0.

**Cause.** The leader detects a stall only from an entry that a manager has not stored, and a stable cluster appended none.

**Fix.** The leader appends a probe entry every 5 s.

**Test.** `test_stalled_disk_is_counted_without_a_status_request` in `tests/monitoring`.

**Cost.** One small sync per manager every 5 s.
