# Messages were reordered, dropped before their relay, or awaited at a standby

**Found by** a tester (a model); the relay only by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Pipelined scripts reversed about 40% of their messages | A script counted as publishing only if its source named the command, and an unknown digest was searched like a source | An unknown script may publish, and so may one that computes the name of a command | `only_scripts_with_literal_names_of_other_commands_cannot_publish` |
| With `--allow-non-atomic`, a transaction reversed half of its messages | Each `PUBLISH` ran in the slot of the nearest key, and slots run concurrently | All run in one slot, after the other slots have committed | `transaction_across_slots_publishes_in_order` |
| Beyond 64 MiB, a server dropped the messages that waited for a relay | The queue had no backpressure | From 32 MiB, requests that may add to it wait | `backlog_of_relays_delays_scripts_instead_of_dropping_their_messages` |
| After a switchover, a proxy's first subscription missed a message | A new hub started at the configured addresses, and noticed the standby only afterwards | It follows the referral before it opens a link | `first_subscription_after_a_switchover_goes_to_the_active_side` |
| Up to 14% of the writes after `CONFIG SET notify-keyspace-events` at the proxy had no event | It replied before the hubs had sent the flags | It waits for their acknowledgments, for at most 1 s | `config_set_at_the_proxy_waits_for_the_primaries` |

- **Cost:** scripts with computed command names no longer run concurrently across the slots of one connection. A transaction that publishes across slots runs alone, in two rounds. A new hub first needs one more connection.
- **Remaining:** if that probe takes over 500 ms, the hub starts at the standby as before. The search of a source does not find `redis['call']`.
