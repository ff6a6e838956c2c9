# Pub/sub lost acknowledged messages while the subscriber stayed connected

**Found by** three testers (models). The rule is now that without a failure, a confirmed subscriber gets every message or is disconnected.

| How it showed | Cause | Fix |
|---|---|---|
| With 600,000 subscriptions, or one user's large patterns, 35% or more were lost | Registrations counted as client buffers, so the shared link was closed again and again | The registry and each hub have their own limit. The server names the refused topics in an error reply that keeps the link. A pending `SUBSCRIBE` gets `OOM` |
| Bursts of 4 MiB messages lost those of other channels | The server closed a link at 32 MiB, which the hub took for a failure | It appends an error to the backlog, and the hub disconnects the subscribers of that primary |
| A primary at `--max-clients` delivered nothing | The hub confirmed after 1 s although its link was refused | Tunnels are exempt. A refused link refuses its subscribers |
| Drains with slow managers lost 3 to 18 messages | Publishers resumed after 250 ms, and the successor committed their requests | Messages have their own token. The change waits 1 s for them, and publishers pause for up to 4 s |

- **A failed attempt:** disconnecting the subscribers after every interruption of a link whose primary kept its role. It needs no signal, but one lost frame of a tunnel then ends subscriptions that the guide
  promises to keep, which `lost_registration_is_repeated_although_its_link_keeps_delivering` showed.
- **Formats:** none changes. A hub of 0.4.0 closes its link after either error, as it did before.
- **Tests:** `subscriptions_beyond_the_memory_limits_are_refused_and_the_others_stay`, `subscriber_is_disconnected_when_a_server_drops_the_messages_for_its_proxy`,
  `planned_change_loses_no_message_although_the_managers_are_slow`, `subscriptions_are_served_or_refused_at_the_client_limit`.
- **Cost:** subscriptions can take three quarters of the size of the client buffers beside them. While the managers decide slowly, scripts and publishers of the moving partition wait, and so do all its
  writes if anybody receives keyspace notifications. One user can use up the limit, so that others are refused.
