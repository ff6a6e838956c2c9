# Late writes and half-closed connections

**Problem.** With ioredis and `commandTimeout: 1000`: freeze a primary, let `SET` time out, repeat it, delete the key. After the thaw the key
was back. A write with an unknown outcome may take effect at any time, so no history checker objects, but no application expects it.

## Two causes

The first guess was the late `MOVED`. The source of ioredis 6.2.0 showed a second one. A timed-out command stays in its connection's queue, and
is sent again on *any* retryable failure. That includes the close which ioredis itself forces 2 s after the server has left `CLUSTER SLOTS`.

Measured, one trial each, with the value of the key 3 s after the thaw:

| Settings | Freeze | e7d3e26 | With `TIMEDOUT` |
|---|---|---|---|
| `commandTimeout` | 2.5 s | back | deleted |
| `commandTimeout` | 3 s | back | deleted, but it races with the forced close |
| `commandTimeout` | 6 s | back | **back** |
| and `retryDelayOnFailover: 0` | 2.5 s | back | deleted |
| and `retryDelayOnFailover: 0` | 3 s, 6 s | deleted | deleted |
| `socketTimeout` instead | all three | deleted | deleted |

No reply can fix the third row, because the server is still frozen. The documented setting is now `socketTimeout`: the caller waits until the last attempt
has ended, and sees no error for a killed primary, which `retryDelayOnFailover: 0` would cause.

## Options for the server

| Option | Outcome |
|---|---|
| Only writes that waited out a freeze lose their `MOVED` | Rejected. An isolated primary answers `TRYAGAIN` after 4 s, with the same effect |
| Refuse early, before the client's timeout | Rejected. ioredis retries up to 16 times, past its own timeout |
| Close the connection instead of answering | Rejected. Most clients then send the write again |
| Keep a frozen server in `CLUSTER SLOTS` as a replica, so that ioredis does not close | Rejected. Some clients would connect to every dead server |
| Refuse every write that waited out a freeze | Rejected. After a pause of a whole machine the primary is still valid, and a waiting client wants the write |
| One age limit for all refusals, and for connections whose input has ended | Chosen |

The cost: a client without timeouts now sees an error where a redirect after more than 700 ms was transparent.

## The age of input

The server cannot see how long bytes waited in a socket. Kernel timestamps need `recvmsg` on the hot path, and date the last segment, not the first. The time at
which a socket was last empty would make every write of a bulk load late. So only a freeze counts: a gap of 200 ms between clock readings, measured from the time
at which the next turn was due. Its backlog has been read at the first whole turn without input. Until then, late writes wait, because the end of their input is
read after them.

## Half-close

A half-close and a close are the same FIN. The server used to drop everything at the FIN. It now finishes the requests, except those that a closed
client must not cause: late writes, pops of blocked commands, and admin requests. A client that has applied backpressure is known to read, since a closed
socket answers output with a reset. Its writes may be late without being refused.

## A stop of both clocks

A hypervisor can stop both clocks of a server or the proxy. An abandoned write then looks like that of a client that sends and closes. The order rule alone still applied it,
which 0.3.0 had refused, so a write with an ended input again waits for the clocks of the backups and the manager. The two rules interfere: any write of a busy key supersedes one that waits for
a round trip. So later writes of the slot wait behind it. The proxy compares one `TIME` with its client's estimate from before the pause, and pays one `poll` call per read for that.

Refusing every write with an ended input needs no clock, but silently drops the writes of all clients that send and close. If every clock stops, nothing else tells the two apart.
