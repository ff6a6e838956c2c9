# C4 and S2: connections without credentials stopped a server, or displaced others

**Found by** testers (models), with thousands of idle or half-finished connections to each port.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 4,200 idle connections to the peer port ended a server with `EMFILE` | The limit of 4,096 handshakes ignored the limit on open files | A quarter of the descriptor reserve. A new connection replaces the oldest handshake once that is 250 ms old | `idle_peer_connections_stay_within_the_file_limit_and_yield_to_a_peer` |
| 9,900 truncated TLS handshakes held 650 MiB | rustls buffers a handshake message of up to 64 KiB, and nothing counted it | A connection closes after 8 KiB of handshake, or later after 20 KiB of TLS messages without data | `oversized_tls_handshake_closes_its_connection` |
| Partial requests without a password got authenticated connections closed | They shared one budget, and the largest connection was closed | Unauthenticated connections have a limit on their count and, once memory is scarce, on their bytes. The oldest is closed | `unauthenticated_connections_are_limited_in_count_and_cannot_exhaust_the_memory` |
| 520 idle connections delayed `/health` by 20 s | The port stopped accepting at 256 | A new connection replaces the oldest one without a request. The limit is also within the reserve | `idle_http_connections_yield_to_a_request` |

## What was rejected

- **Closing a peer handshake at once at the limit,** the newest as before or the oldest. The dialer reports a closed connection as a stopped node, so a burst of real peers could start failovers.
  They now wait in the listen backlog.
- **Limiting only the handshake.** A fragmented `KeyUpdate` after it is buffered in the same way.
- **A fixed byte budget for unauthenticated connections.** A client that pipelines `AUTH` and its requests is unauthenticated until its first turn, so a busy server would close such clients without need.

## A bug that the fix exposed

With the first version, a write took 0.6 s beside 15,800 idle connections, and sometimes the primary lost its role. A closed connection lingers for 2 s, and repeated its `shutdown` after each
event, which raised the next event. So every lingering connection had always kept the loop spinning, and thousands of them stalled it. It now shuts down once
(`closed_client_that_keeps_its_socket_open_causes_no_turns`). My first guess, too many closes in one turn, was wrong, but that bound has stayed.

## What remains

A sustained flood can fill a listen backlog. Where `max-clients` or the limit on open files is below the limit on unauthenticated connections, those can still take every free slot for 30 s each;
established clients are not affected.

**Cost.** One addition per TLS read; not timed.
