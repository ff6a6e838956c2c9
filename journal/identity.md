# An address is not an identity

**Problem.** A server of cluster A died, and one of cluster B started at its address. A's proxy subscribed to it, adopted B's routes
because their epochs were higher, and returned B's value for all 200 keys of the test. `admin backup` exited 0 with B's data.
Separately, a copy of a running server's directory and its original displaced each other every 1.3 s under a supervisor.

## What trusted an address

| Place | Finding |
|---|---|
| Frames between servers, map relay | Safe. They name both stores, and store ids are random |
| The peer transport's handshake | Left alone. Every frame above it carries an identity, and a new node has no cluster id to offer |
| A server's first contact | A leader pushes maps to the addresses of its former servers. An empty server there joined that cluster durably, and one that was starting exited. Only an answer to the store's own heartbeat counts now |
| The release of a damaged store | It named the peer address. It now names the store |
| Managers | Raft messages were checked, hellos were not. A foreign manager showed as a learner, and a foreign leader recruited an empty manager in the test |
| The native client, plain connections, `bench` | No check at all |

## Clients

| Option | Outcome |
|---|---|
| A cluster id in each route and redirect | Rejected. A connection reaches one process, so one check per connection covers all its frames |
| A new version of `RKV.NATIVE` that returns the id | Rejected. Plain connections would need a second mechanism |
| `RKV.CLUSTER`, sent before `AUTH` | Chosen. It adds no round trip to the native handshake, and one to a plain connection |

It precedes authentication because `WRONGPASS` is a permanent error: a foreign server would fail calls that should wait for the failover.

The first idea was to pin the cluster of the first server that answers. That fixes a running proxy but not the backup, which starts
after the address has changed hands and tries that address first. The configured addresses therefore vote. Requiring all of them would
let one frozen server stop every tool, and failing on any disagreement would keep a proxy from restarting, so a majority decides at
once and anything less must be unanimous. The pin is shared by clones of the settings; otherwise each proxy thread, proxy user and
backup worker would vote by itself.

`bench --stock` writes its calls behind the handshake without waiting, so a check in the client would come too late. For it the server
compares the id and closes the connection, which stock clients can use as well.

## Copies of a directory

The later process used to win, because a restart looks the same. The manager now refuses a registration from another address while the
registered process is heard, so the earlier one wins. Refusing for good was rejected: a server must be able to move. The copy exits only
after 2 s of refusals, because the last heartbeats of a server that has just moved cause up to 1 s of them. No write depends on this
choice, since whichever process registers is an unverified member.
