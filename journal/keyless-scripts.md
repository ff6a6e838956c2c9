# Scripts that declare no key

Django Channels calls `EVAL script 0 key...`. Valkey Cluster runs that if the keys happen to be local. Here the slot must be known before routing, because exactly-once records belong to a partition.

| Option | Result |
|---|---|
| Run it anywhere, and redirect at its first key | The native client and the proxy route by their own slot, so they would loop, and a retry could reach a second partition |
| Add the key to `KEYS` | Changes `#KEYS` |
| **A trial run without data that ends at the first key, then `RKV.INSLOT key RUN EVAL...`** | Chosen. The wrapper is an ordinary keyed command, so routing, permissions, batching and retries are unchanged |

The trial has the work limit of an event loop. A script that picks its slot at random is refused without effect when the two runs differ. A script that uses no key runs twice, up to that limit.
