# A slow planned change of primary loses messages of connected subscribers

- **Found by** a reviewer (a model), and shown in the simulator with syncs of 700 ms.
- **Cause:** the change waits only 1 s for unreleased messages. The successor then commits their requests, and has no messages to release.
- **Fix:** a primary that has unreleased messages at a planned demotion, or when it begins to close its connections for a stop, names their partitions on all links. The hubs disconnect those subscribers.
  The update is the one for inactive partitions, which hubs of 0.4.0 know.
- **A first attempt** covered only role swaps and stops. In a drain, the slow disk made the primary hand over as unfit, so that counts too in a drain or a stop. Counting it always was a [regression](0.5.0-disk-stall-disconnects-subscribers.md).
- **Rejected,** by reasoning: a longer wait, which only moves the limit and delays every stop. Doing the same at a failover would end subscriptions that are promised to outlast it.
- **Test:** `planned_change_that_loses_messages_disconnects_their_subscriber` replaces the expected failure, which required delivery without a disconnect. The swarm allowed no eviction, and now allows them after the request of a planned change.
  The scripts of ordinary planned changes still require every message and no eviction.
- **Cost:** all subscribers of the partition and of patterns are disconnected, even if the successor discards the request.
- **Open:** a message for a channel of another partition. Its subscribers may have no link to this server. The expected failure is `known_issue_slow_relay_of_a_stopping_server_is_lost`.
