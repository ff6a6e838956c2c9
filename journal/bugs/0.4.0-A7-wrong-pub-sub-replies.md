# Three wrong answers of pub/sub

**Found by** a tester (a model). All tests are in the simulator's `pubsub.rs`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `SUBSCRIBE` reply passed an earlier error | All hub commands share one reservation | A hub command waits while a reply trails it | `subscription_replies_do_not_pass_an_earlier_error` |
| ioredis got sharded messages twice after a role swap | It subscribes at the new primary, and expects the former one to end the subscription | For that library, only the primary accepts `SSUBSCRIBE`, and it closes the connection when it loses the slot | `ioredis_has_sharded_subscriptions_only_at_their_primary` |
| `PUBLISH` counted the subscribers of a killed server for 30 to 60 s | Tunnels ended only at their idle timeout | The tunnel of a link ends 4 to 5 s after its last heartbeat | `subscribers_of_a_failed_server_are_no_longer_counted` |

- **Rejected:** pushing `sunsubscribe` to every client, as Valkey does. A library that ignores it would become silent. ioredis then reloads its slots once, and subscribes again only if that map has changed.
- **Cost:** ioredis misses the messages between the close and its new subscription. The proxy has no such gap.
