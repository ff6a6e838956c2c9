# Faults on real processes

## Problem

The simulator does not run the sockets, the threads, RocksDB or the process life cycle. Those need a check of their own,
which must be able to fail.

## Structure

The `chaos` command and the end-to-end tests share the crate `rushkv-chaos`, because a test cannot import the modules of
a binary. Nodes are signalled through pidfds: `dev` reaps its children, so a stored pid could come to denote another
process, and a pidfd also reports when the last thread has released the data directory's lock.

Link and disk faults go through the runtime's fault file. A TCP proxy per link would need no support in the product, but
it needs a port per pair of nodes and cannot stall a disk.

Faults are at most 3 s long, and the 10 s outage limit includes them. An allowance for the time during which a partition
cannot recover would be more exact, but also more lenient and more complex.

## A planted bug that escaped twice

To test the test, the primary's lease was made infinite.

| Run | Result |
|---|---|
| 12 freezes and isolations, 107,000 requests | Not detected |
| The same seed with 40 added read-only clients pinned to one server each, 109,000 requests | Not detected |
| The pinned clients, 9 isolations, 100,000 requests | 4 violations, the first during the first two-way isolation |

The first guess was that ordinary clients leave a deposed primary too soon, hence the pinned readers. That was not the
whole cause. The isolation fault drew its direction at random, and the second run drew no two-way split at all. A server
that cannot send still receives the new map and steps down, and the splits in which it could not receive lasted about 0.2
s. The two-way split is now a fault of its own, so every round has one. Of the first two counterexamples, one came from a
pinned reader and one from an ordinary stock client; the gain of the pinned readers alone was not measured.

No freeze revealed this bug. Presumably a resumed server learns the new map before it executes the waiting reads. That
window is left to the simulator.

## Defects found

- A manager started on the data directory of another cluster ignored `--managers`, and rejoined the group stored in the
  directory. `crates/rushkv/tests/data_directory.rs` covers it.

## First runs

Measured on one shared 32-core machine, at times with a load average of 50, on several early commits. None had a
violation. The longest outage includes faults such as `kill-all`, during which no partition can serve for up to 3 s.

| Servers, managers, partitions | Options | Duration | Faults | Requests checked | Check time | Longest outage |
|---|---|---|---|---|---|---|
| 5, 3, 64 | | 70 s | 29 | 223,396 | 0.7 s | 2.7 s |
| 5, 3, 64 | | 600 s | 230 | 1,849,587 | 14.8 s | 4.0 s |
| 3, 3, 2,048 | `--rate 10000` | 200 s | 21 | 1,363,725 | 6.4 s | 3.3 s |
| 4, 5, 8 | 64 MiB per server | 420 s | 158 | 1,237,185 | 9.1 s | 3.2 s |
| 5, 3, 64 | 32 MiB per server | 480 s | 183 | 1,554,627 | 5.3 s | 4.3 s |

Only the last run had the pinned readers and the separate two-way split.

## The 30-minute runs

All used `--rate 3000` on eight cores of a busy machine. The last shared them with two audits for six minutes.

| Commit | Seed | Faults | Checked requests | Longest outage | Violations |
|---|---|---|---|---|---|
| f8c3d2a | 20270107 | 723 | 5,160,275 | 3.98 s | 0 |
| c20e986 | 7012027 | 726 | 5,179,139 | 4.33 s | 0 |
| 129e87c | 1801 | 727 | 5,181,936 | 4.15 s | 0 |

## Results with short leases

Measured with default settings on 6 cores of a busy machine, with data in memory-backed files. The [independent audit](../docs/design/testing.md#independent-audit)
has its own results, and describes the faults of the second run.

| Command | Commit | Faults | Requests | Longest outage | Violations |
|---|---|---|---|---|---|
| `rushkv chaos --duration 1800 --seed 1808` | db8faaf | 698 | 6,523,057 | 4.3 s | 0 |
| `rushkv chaos --address`, on ten separate machines with power losses and network splits | be0d78e | 21 | 374,655 | **12.0 s** | 1: [that outage](failure-detection.md) |

## With reads at backups

`rushkv chaos --duration 1800 --seed 20270108` at 4691321, on a machine with a load average of 40 to 115 and with data in memory-backed files: 666 faults, 6,685,116 checked requests,
a longest outage of 4.9 s, and no violation.
