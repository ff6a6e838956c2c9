# X3: a removed user or password keeps its access

**Found by** two testers (models).

| Cause | Fix |
|---|---|
| A feed remembered its user by an index, which a reload renumbers. After `AUTH` as another user, it kept the first user's prefixes. A pub/sub link outlived `RESET` | A connection with a feed or a link keeps its user: `AUTH` as another is refused, and `RESET` closes it. Rebuilding the feed instead would still have let a running job deliver by the former filter |
| An invalid certificate made a reload skip valid users | Each is applied if it is valid |
| Nothing compared the users of the servers, so one with an old file accepted a revoked password | Heartbeats carry a hash of the users, and `admin status` names the servers that differ from the largest group |

A server with an old file still serves. The managers cannot know which file is the current one, and stopping the minority would stop the first server of each rollout.

**Tests.** `connection_of_a_feed_keeps_its_user` and `user_is_removed_beside_an_invalid_certificate_and_the_status_names_the_server_that_differs`.
