# K15: a log replica reaches no full copy

- **Found by** the swarm (seed 2981). The availability oracle had excused the case since then.
- **Symptom:** the partition stayed down, although other servers reached both. On five real servers, `admin status` advised a recovery that would have lost an acknowledged write.
- **Cause:** only the log replica has the latest entries, and it sent them only over the direct link.
- **Fix:** a primary that is a log replica, and has reached no full copy for 250 ms, also sends its control frames to each silent follower through a random third server, until
  one answers. The follower answers by the same route. The forwarder stores nothing, so recovery sees no new kind of replica. The oracle now requires service in this case.
- **Measured:** on five real servers with 150 MB, the first read succeeded 0.8 s after the full copies started, and `admin recover` then offered nothing. 5d6e683 was still down after 24 s.
- **Cost:** a new kind of frame, which earlier releases ignore. The pair's control frames are sent twice until 2 to 4 s after the handover, and the broken link counts as working meanwhile. Snapshots are not forwarded.
- **Not covered:** a route that needs two forwarders.
- **Test:** `log_replica_reaches_a_full_copy_through_a_third_server`.
- **Review** (by a model): the oracle is stricter. No machine is cut from itself, so `has_route` holds wherever `are_connected` did. The former expected failure keeps its assertion, and fails without the fix.
  Real servers of 5d6e683 drop the new frames and count them as `replication_invalid_frame`, so a route needs three upgraded servers.
