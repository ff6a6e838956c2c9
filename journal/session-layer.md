# One session layer for the server and the proxy

Written by a model.

## The problem

The server and the proxy each implemented `HELLO`, `AUTH`, `CLIENT`, `CONFIG`, `INFO`, `WAIT`, transactions and the arguments of scans. A review found different replies in 14 of 37 command sequences:
the proxy answered `WAIT 2 100` with 1, accepted `WAIT x y`, and had no `maxmemory-policy`. The simulator ran only the server's copy, and pub/sub would have been written twice too.

## Options

All rejections are by reasoning.

| Option | Outcome |
|---|---|
| The proxy forwards local commands to a server | Native connections are shared by its clients, so no server has their state. Each handshake would need the cluster |
| A trait with a callback for each need of the session | The proxy's callbacks are asynchronous and the server's are not. The server's session also lives inside the `Server` that a callback would borrow |
| Shared parsers, with the state in each endpoint | The order of checks and the end of a transaction, where they differed, would stay double |
| `Session::handle_command` changes the state, and returns an `Action` | **Chosen.** Both match it exhaustively, so a new action does not compile until both perform it |

A command with keys outside a transaction bypasses the session, so `GET` and `SET` run the same steps as before.

The proxy used to split a transaction by slot while it queued it. It now keeps the frames like a server, and splits at `EXEC`. So `CROSSSLOT` between two commands is the reply to `EXEC`, as in a server and in Redis Cluster,
and a second `WATCH` in another slot succeeds.

`WAIT` reported the fewest backups of the partitions that the server led. That was 0 at a server without partitions, could overstate a forwarded write, and had no meaning for the proxy. It now covers all partitions.
The cost is that one degraded partition lowers the reply for every client. Tracking the partitions of each connection would avoid that, but adds work to each write.

Of connection memory, the accounting, the pressure levels and the timeouts are shared. The reactions are not: the server pauses sockets in its turn, and the proxy reserves memory for the replies of calls.

## Results

`tests/proxy/equivalence.rs` sends about 370 sequences to both, 150 of them random with 30 commands. It finds no difference, apart from ids, addresses, the mode and statistics, which it omits.
It has no users, keyless scripts, or commands that only the proxy splits, where the two differ by design.

The CPU time of the endpoint's process per command or transaction, in ns. Measured in three alternating runs on a busy machine, with one pipelined connection, 1,000 keys of one slot and 2,048 partitions.
The differences are within the noise.

| Workload | Server before | Server after | Proxy before | Proxy after |
|---|---|---|---|---|
| `GET` | 1,116, 1,398, 1,156 | 1,185, 1,313, 990 | 315, 413, 285 | 387, 293, 267 |
| `SET` | 2,317, 2,881, 2,963 | 2,556, 2,730, 1,923 | 462, 479, 394 | 506, 413, 340 |
| `MULTI`, `SET`, `GET`, `EXEC` | 4,041, 6,018, 4,459 | 5,303, 5,886, 4,712 | 3,865, 4,655, 2,509 | 4,776, 2,848, 2,876 |
| One transaction of 100,000 `GET` | 1,012, 1,075, 1,103 | 1,207, 1,063, 1,136 | 395, 426, 390 | 481, 376, 431 |
