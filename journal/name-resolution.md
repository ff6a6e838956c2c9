# Names and credentials that fail late

**Problem.** Nodes resolved a peer's name at every dial, and kept nothing. The client resolved and tried all addresses in turn within its 4 s timeout. With the first of two name
servers silent, the C library needs 5 s, so a proxy never reconnected to a restarted server. An expired certificate showed nothing until the next new connection.

## Resolution

| Option | Result |
|---|---|
| A DNS library with its own cache | Rejected by reasoning: it ignores `nsswitch.conf`, and needs an asynchronous runtime in the event loop's process |
| Cache first, refresh in the background | Rejected by reasoning. A container that restarts often gets the former address of another node of the same cluster. The handshake would succeed there, and the link would stay on the wrong node |
| **Look up at every dial, but wait only 50 ms if earlier addresses exist** | Chosen. With a working name server nothing changes. A lookup that hangs is shared, and delays only the dials of its first 50 ms |

The first lookup of a name outlives the attempt that started it, so a later attempt finds its result. Addresses are tried 100 ms apart, the last working one first. One blocking function
serves nodes, clients and tools, on a short-lived thread; IP addresses keep their non-blocking path. A refusal counts as "the process has stopped" only at the preferred address.

Measured once each on real processes, in a private network namespace: 200 of 200 writes succeed after a restart while the first name server is silent, and after a change of authorities with a sidecar proxy.

## A sidecar's user

The sidecar reloads `ca.pem`, but refuses another user or password. The servers recognize a repeated write only from the same user, so a retry across the change could be applied twice.

## Labels

We first meant to fold the case in the server's options. During a rolling upgrade, `Zone-A` and `zone-a` would then be two zones for an old manager, which would start copies.
The planner and the client compare normalized labels instead, and the status shows them as typed.
