# One harness for real clusters

## Problem

Four Python classes controlled real clusters: `DevCluster` for the client suites, the audit's `Cluster` and `Node`, and the
benchmarks' `Cluster` and `Harness`. Each started `rushkv dev`, ran `rushkv admin`, signalled and restarted nodes, and scraped
metrics. A proxy was started in eleven places, and the exit of a process was awaited in three ways, one of which parsed `/proc`.
Five benchmarks had their own RESP encoder or loop for `MOVED`. In Rust, `rushkv dev` and `rushkv-chaos` each had a type for
`cluster.json` and code that starts a node, and three test clients parsed `MOVED` by themselves.

## Decision

| Job | The one implementation |
|---|---|
| Lay out and start a cluster | `rushkv dev`. It writes `cluster.json`, whose type is `rushkv_chaos::NodeDescription` |
| Control its nodes from Rust | `rushkv_chaos::Cluster` |
| Control its nodes from Python | `benchmarks/dev_cluster.py`. The audit adds its preloaded library and its health rule in a subclass |
| Parse `MOVED` in Rust | `rushkv_client::parse_moved_error` |
| Send timed requests from Python | `benchmarks/raw_client.py` |
| Record and check for the audit | `tests/audit/{connection,recorder,checker}.py`, which share nothing with the product |

The Python module is in `benchmarks/` so that this directory stays self-contained: an A/B run copies it into the checkout of an
older commit. For the same reason it uses only the standard library.

## Rejected

- **A control protocol in `rushkv dev`** (kill, freeze and restart a node on request), so that one controller serves both
  languages. Signalling through a pidfd takes about 25 lines in each. The protocol and its two clients would be longer, and callers
  also change a node's command line and environment between starts. A freeze of 20 ms would gain a round trip of jitter.
- **Pidfds in `rushkv dev`.** It would share ten more lines with `rushkv-chaos`, but need one descriptor per node, over the usual
  limit of 1,024 at 1,000 servers.
- **One slot router for the Rust clients.** Their tables are a `Vec` or a `HashMap` with one line for a redirect. The rest is
  policy that differs on purpose: the simulator's client keeps a route until its connection fails, which exposes lease bugs; that of
  `rushkv chaos` shares its map and forgets routes at random; that of `bench` reloads `CLUSTER SLOTS` like a tuned stock client.
- **redis-py as the audit's connection.** It turns error replies into exceptions and strips some codes, while the audit must see
  each error's text to report an undocumented one. `record.py` also runs on machines without packages. The replaced code has 71 lines.
- **redis-py in the benchmarks.** They do not parse replies, so that the client's time stays negligible.

These alternatives were judged by reading, not built.

The change removed about 190 lines of code net, of 1,240 that it touched. Most of each harness was its own faults and measurements.

## The time of CI

A run took 1,117 s on 32 cores. From the logs of earlier runs: lints and builds take about 210 s, `cargo test` 245 s and the Python
suites 235 s. That leaves about 420 s for the simulator. The guess that clippy compiles RocksDB a second time was wrong: the later builds take
about 40 s each, so they reuse its objects.

The tests on real processes mostly wait, so `scripts/test` now runs the simulator beside them, at nice 10 on three quarters of the
cores. The extrapolated total is 800 s; it was not measured. Running the Python suites side by side would save about 150 s by itself, but their clusters
would share the disk while they use the default timeouts of 24 ms.
