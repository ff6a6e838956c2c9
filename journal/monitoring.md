# Monitoring

## The problem

A trial as a new user could not tell whether the 5 ms promise held. There was no read latency at all, and the write histogram covered only
the commit. With three of four servers dead, `/ready` was 200 and no metric changed. A frozen server logged nothing, because only slow
turns were logged, and a freeze mostly hits a sleeping loop. The nine tests in `tests/monitoring` and `tests/status_page` that were run
against the release `e7d3e26` all fail there.

## The libraries

| Option | Verdict |
|---|---|
| `prometheus` without default features | Chosen. Its local histograms need no atomic operation, and it writes the text format 0.0.4 that the release wrote. No protobuf |
| `prometheus-client` | Not built. It writes OpenMetrics, which would change what existing scrapers parse |
| `metrics` | Not built. It is a global recorder, and one simulator process runs 1,000 servers |
| `hyper` | Chosen for both HTTP servers. It has a header timeout, and takes any stream, so TLS is one line |
| `axum` | Not built. Six paths need no router |

The state machine owns its histograms. It never reads a clock for them: it reuses readings that it already takes, because in the simulator
a reading can freeze the process. The small `fleet` scenario has the same trace hash before and after the change.

## What latency means

The first idea was to stop the clock at the call that queues a reply. That hides the rest of the turn, which dominates on a busy
server. A request now joins a list, and the list is recorded with the one reading after the sockets are written. The start is the read
of the request's bytes, so the time in the connection's backlog counts.

The time in the kernel's socket buffer does not count. Receive timestamps would show it, but were not built: they need `recvmsg` on every
read, and a TCP read has one timestamp, although a frozen server reads many requests at once. Instead, input that follows a pause counts
from the start of the pause. Without that rule, a server that was frozen for 800 ms reports fast redirects and a perfect p99.
A first version applied the rule for 5 ms after the pause. On reading, that was wrong: the first turn handles all waiting peer frames before any
client, and can take longer. The period now starts at the end of that turn.

The timing travels in `Origin`, because every reply already passes through two functions that take one. Hooks at each outcome would
have been a dozen, and the next new outcome would have been missed.

Measured against `rushkv bench` at 20,000 ops/s, with six servers and one freeze of 0.8 s, on a machine with a load average of 87 on 32 cores:

| | Client | Servers |
|---|---|---|
| Read p99 | 27.7 ms, with a generator lag of 8.6 ms at p99 | 14 ms |
| Write p99 | 50.7 ms | 46 ms |
| Longest outage | 300 ms | 280 ms |

## The cost

Measured with callgrind on the small `fleet` scenario (129,050 operations, 285,885 turns of servers): 6,731 million instructions before,
6,808 million after, which is 1.2% more. By function, about 300 instructions fall on each request, of which the library's `observe` takes 50,
and the rest on turns. The machine had no cycle counters and was too busy for a throughput comparison. The runtime also wraps the completion of each log
write, which is one allocation and two clock readings per batch, and is not in these figures. A scrape of a server took 2 to 3 ms with 290 series;
the text is encoded off the event loop.

## Where the history lives

| Option | Verdict |
|---|---|
| In Prometheus only | "One command" would need a second system, and incidents with names and exact times do not fit in series |
| In the manager leader, through heartbeats | An election erases it, and an outage of the managers is just when it is needed |
| In the status page | `admin explain` would not have it, and with `--credentials` the page has no password between requests |
| In each server | Chosen. A restart erases one server's part; its peers still report that they took over from it |

The reader asks every server. The first version started all requests at once, with one timeout of 1.5 s. Against 299 TLS mock servers on two
busy cores, the handshakes timed out together, again at each reload, and the browser test took 94 s. With 48 requests at a time, each with
its own timeout, it took 12 s.

`SLOWLOG` needs a write's arguments at its commit, when the input buffer is gone. A copy of every write would cost an allocation, so a write keeps
48 bytes of its key inline, and all its arguments only if it is slow already.

## "Not serving" had three meanings

The status said "not serving" whenever the leader had no report of service. That is true of a dead partition, but also of every partition
after an election, and of each one after a role swap. Delaying the reply of a new leader would have fixed only the election. A second
request from the page would not have helped the metrics, where a long drain would keep the alert on. The leader now notes when each
partition was last reported as serving. It is *unavailable* after 2.5 s, or at once with fewer than two working copies, and *changing* before. `healthy` and
`is_serving` keep their strict meaning, because scripts wait on them.

`balance wait` ended while primaries were uneven, because the planner ignores a server that failed recently, for up to 256 s. Waiting for every such
server would also wait when nothing is to be moved. The status therefore plans a second time, as if all were stable, and reports the difference.

## Reloading

A watch on the files would need no action, but could read a half-copied `users.toml`. A prefix of that file can be valid, and can lack a user's
`key_prefixes`. SIGHUP has no such window. The connections of a changed user are closed rather than updated, because their queued transactions
and waiting requests have passed the former checks.

## Not done

- The dependency audit: the RustSec database is a Git repository, and no copy was found in Debian, PyPI or npm.
- The dashboard has not been opened in Grafana, which conda-forge does not carry. Its queries are parsed by `promtool`, and each metric
  in it is checked against a running cluster. In one run with a real Prometheus, all 36 queries returned data.
- The page was checked with 300 mock servers, and with at most five real ones.
