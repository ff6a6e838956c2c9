# The health in `CLUSTER` replies

**Problem.** `CLUSTER INFO` said `cluster_state:ok` with no partition serving, and `CLUSTER NODES` called a dead server `connected`. The replies were built from the map, which
holds no liveness.

| Option | Outcome |
|---|---|
| Each server's own view of its peers | Rejected. A server has links to few others, and idle links carry nothing |
| Liveness in the map | Rejected. Every pause of a server would cost Raft entries and a new revision |
| Ask the manager for each reply | Rejected. ioredis sends `CLUSTER INFO` on every connect, and would wait for a manager that is not on the data path |
| The leader broadcasts a summary from its periodic job | Chosen. It is the source of `admin status` too, so the two agree |

The summary costs one frame per server every 2 s, a tenth of the heartbeat replies, and at most four per second while it changes.

Redis reports `fail` as soon as one slot is uncovered. Here it means that *no* partition serves, because ioredis refuses to connect at `fail`, and one partition in a
failover must not block the others. Healthy partitions serve without managers, so a server without one does not simply report `fail`. It judges by the partitions that it leads.
