# Serving the usual demand before a surge

**Problem.** Beside a surge on 200 connections, a client with four connections at 250 requests per second each exceeded its equal share. It was shed, which lowered its weight, so it stayed shed (measured: 2,428 refusals
directly, and 3,760 through the proxy).

## Options

| Option | Outcome |
|---|---|
| A weight of 1/16 for a connection that sheds | Rejected by reasoning. The light client is shed in the same moment as the surge, and a loader beside 1,000 other connections would wait for seconds |
| Demote by queue delay | Rejected by reasoning. At the start of a surge, every delay grows |
| A reservation of each connection's former rate | Rejected by reasoning. An established closed loop would reserve the whole server |
| **Connections with a backlog above their own usual rate form one group of the fair queue** | Chosen. Their number no longer matters, and they keep an eighth |

The usual rate is a leaky bucket that learns only without a backlog. Two first values were wrong, as a simulated script showed: the mean of all periods counted the idle start of a connection, so steady traffic stayed "unusual",
and a burst of 4 KiB took a slow connection a second to exceed. In that script, a connection with a quarter of the capacity beside 40 surging ones went from 4,098 refusals to none. Its latency is under 30 ms after the first 0.5 s,
but reaches 190 to 220 ms in them, because that server executes only 9,000 requests per second.

The same rate replaced the server's own slowdown as the condition for early shedding. That signal followed every dip of a busy machine, and then delayed shedding by 2 s.

A native connection's window hides its demand, so it joins the group only while its client reports refusals.

## The proxy

A trace of single connections showed limits of 30 to 70 commands while calls waited for 200 ms. There were three causes:

- The limit was lowered only if the connection had commands in progress at that moment. Replies arrive in batches, so it often had none. It now uses the peak of the period.
- Limits rose although they were not reached, for hundreds of connections at once.
- Runs of shed commands counted as commands in progress. Their number then exceeded the limit, which was taken for a decrease that had not yet taken effect.

Tasks have no priorities, so the excess connections queue for one time slice of 1 ms, after which all other tasks run. On a saturated thread, that probably leaves them too little time even to refuse their input.
A slice as long as the other tasks' last turn is the next thing to try.

## Bulk loads behind each other

The queues of writes are in the order of age, and a parked pipeline is as old as its first write. So one connection's whole pipeline went first, and the others reached their reply timeout (simulated: seven of eight).

| Option | Outcome |
|---|---|
| Park at most 16 writes of a connection once one waits in such a queue | Built and removed. The pipeline is parked behind a load before that. And input does not age, so a short pipeline of go-redis could have outlasted its one timeout, and been applied twice |
| **An executed write restarts the age of its successor** | Chosen, for named libraries and for pipelines beyond the limit of parked requests |

A write still fails if one write of every connection takes 1.5 s together. An unknown library may send it again after that.

## Runs

Measured with `benchmarks/surge.py` or an earlier form of it, one run per cell, at load averages of 40 to 110 on 32 cores. The capacity varied from 55,000 to 240,000 ops/s, so only large differences mean anything, and no change has a gain of its own.
Each cell has the goodput, and the admitted p99 in ms of the steady, the surging and the light client.

| Setup | Build | Native | Direct, 200 connections | Proxy |
|---|---|---|---|---|
| Four servers on two cores | Before | 97%; 302, 190, 68 | 92%; 461, 749, 249 | 74%; 1,087, 311, 224 |
| | Groups, and the proxy's slice | 139%; 201, 267, 46 | 107%; 161, 151, 98 | 107%; 714, 649, 410 |
| | And the limits | 152%; 53, 105, 46 | 106%; 210, 133, 148 | 89%; 742, 208, 73 |
| | The same again | 121%; 70, 131, 38 | 68%; 431, 1,102, 187 | 72%; 1,141, 336, 322 |
| | The same, after a run on another path | | 50%; 1,720, 9,167, 302 | |
| Three on three | Before | | 52%; 1,522, 6,431, 1,037 | 75%; 3,701, 7,053, 4,198 |
| | Groups and limits | 77%; 1,045, 234, 42 | 141%; 59, 105, 53 | 78%; 223, 315, 107 |
| | Final | 117%; 209, 150, 53 | 55%; 709, 1,114, 157 | 66%; 1,527, 3,889, 1,332 |
| | Final | 133%; 79, 191, 67 | | 62%; 1,442, 2,605, 1,083 |

## Not solved

- **Clients that send only writes, or bound their pipelines.** They have the bytes of a bulk load, which must get no errors. A window of 4,096 requests can fill before its growth is proven, and the backlog is then in the library.
- **A storage bottleneck** fills each connection's parked requests before its input grows. We suspect that in the run with 9 s.
- **The longest turn** of the small `overload` scenario is now 16 to 36 ms against a limit of 42 (simulated, three seeds). No change was aimed at it, and which one removed the 46 ms is unknown.
- **The simulator's check for busy loops can report progress.** With a budget of one request per turn, a server answered 10,000 buffered requests without new input (seed 4006820 at 72c552ee). A turn that writes a reply should not count.

## The method and the rules at a79fa6c6

`benchmarks/surge.py surge` runs three servers on three cores and a proxy on one, with the mix of `workloads/peak.json`. A steady client offers 0.3 times the capacity of a closed loop, a second adds 2.7 times for 5 s,
and a light one sends 1,000 requests per second. **Other processes shared these cores**: the capacity varied fourfold between runs, and the p99 without a surge was up to 20 ms. The table has the range of two or three runs of the last two builds.

No request of the light client was refused, and no server lost a role. One second after the surge, the longest request took 21 to 613 ms.

With `benchmarks/surge.py limit`, a user at ten times its limit changed the read p99 of another from 9-15 to 8-11 ms with native clients (three runs each). With direct connections it went from 13-17 to 18-20 ms (two runs),
against a target of +20%. The proxy is unmeasured.

Shedding starts once a backlog has grown as follows, and ends after 0.5 s without a refusal.

| Arrivals, relative to the served requests | For | Condition |
|---|---|---|
| 130% (native: 110%) | 120 ms | The connection exceeds its usual rate, and the server has got no new primary in the last second |
| 103% | 2 s | None, except for native clients. A slow server can hand over its primaries meanwhile |

A native client also needs a **surge of its own demand**: 128 unfinished calls for the server, and 130% of its average rate for that server's partitions in the last 8 s. A new client has no average for 3 s.
Any other backlog, such as that of a failover onto a busy server, is shed only once its calls have waited for two thirds of `call_timeout`.

RESP does not distinguish independent requests from a pipeline. So a connection is not shed if it sends only writes, if 2 MiB have arrived within 50 ms, or if no other connection has a growing backlog.
