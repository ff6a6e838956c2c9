# The feature version

## Problem

Each start rewrote the replica catalog and the managers' state in the newest format, so one start of a release prevented its rollback, and a canary among 300 servers could not return.
Messages had a second problem. New fields were appended and decoded by `deserialize_or_default`, which turned every error into a default. With one field appended to the nested `LinkReport`,
that decoder gave one partition's recovery evidence to another, without an error.

## Extensions

| Option | Assessment |
|---|---|
| A self-describing encoding for all messages | 0.3.0 cannot read it, and peer frames would pay for it |
| One section after each frame | Safe against nesting, but every handler needs a second argument |
| **A field `extensions`, the last value of its frame** | Chosen. It arrives with the heartbeat, delta or hello. The empty set has no bytes, so the encoding of 0.3.0 is unchanged |

Tags are names, not numbers. They cost about 15 bytes in a heartbeat and nothing in a peer frame, and need no registry. A marker byte starts the section, so an ordinary field appended
by mistake is an error. Configurations are inside vectors, so their extensions travel as one tag of the enclosing delta.

A trailing section is wrong where ignoring it changes the meaning. A manager of 0.3.0 that decoded a Raft snapshot or an image record would drop the version, and could later lead at version 0.
Those two therefore have new variants, which it cannot decode.

## Finalization

| Option | Assessment |
|---|---|
| One step: each server switches when its own directory is marked | A backup whose directory is not marked yet logs the primary's new payloads. 0.3.0 would open it, and fail at its next checkpoint |
| Prepare with the list of incarnations as its precondition, and a state machine that ignores old registrations | It needs a new `Register` command. A Prepare without effect would still be in the log, where it stops a manager of 0.3.0, so a failed finalization would prevent a rollback anyway |
| **Unconditional Prepare, conditional Activate** | Chosen |

The leader checks the releases before it proposes anything, so a refusal leaves no trace. If a node is rolled back between that check and the commit, nothing new is sent yet, and the activation waits
for it. Activate names the map revision that the leader checked, and has no effect if a store has registered since. The leader alone filters registrations: one that it proposed before it applied Prepare is
either seen by that check or voids the command.

The versions are extensions of the map, so that the activation is ordered with configuration changes and reaches servers through relays. A server also stores them, which lets a rebuild from restarted
servers keep them. Servers ignore a survey by managers that do not support their version.

Release 0.3.0 cannot be told about feature versions, and an empty server of it would wait forever. It exits at two replies. `StoreInUse` advises an empty directory, which is dangerous for a server with data.
The other is a heartbeat reply from a foreign cluster, whose message prints the sender's address; the leader sends that one, with the reason in the address. An empty manager of 0.3.0 exits at no frame,
so `admin status` names it.

Native clients read the version from a byte after `Pong`, which 0.3.0 ignores. `Routes` has no room after its entries, and a new handshake version would need a fallback. A ping precedes each subscription,
so the version arrives before the routes.

## Tests

- A sixth of the swarm starts at version 0. In 600 seeds, 99 finalized, and in 7 an old release was refused after a rollback that raced with the finalization or after the loss of a disk. Both planted bugs are caught by the first seed.
  The simulated old release is the new code with a lower limit, so the oracle compares variant indexes and format bytes with those of 0.3.0. It does not inspect messages that 0.3.0 may simply drop.
- The golden bytes come from a build of bdb8bec that printed what it encoded in the simulator. Hand-written values would have needed constructors for private types in both trees.
- `tests/upgrade` uses real processes. In 14 runs on a shared machine with 32 vCPUs, at load averages of about 20 to 40, the longest request took 48, 76, 44, 20, 20, 38, 102, 40, 35, 32, 76, 38, 208
  and 40 ms (measured). Two more runs, at load averages up to about 70, took 646 and 65 ms. The three above the target of 100 ms were not traced to a step. The finalization took 0.4 to 0.9 s. With 300 servers and
  64 partitions, the finalization took 0.67 s in each of three seeds (simulated).
- The suite builds bdb8bec against the workspace's `librocksdb.a` (`ROCKSDB_LIB_DIR`). That took 700 CPU-seconds, and 189 s with four jobs (measured once). A shared target directory would have replaced the
  executable under test and held cargo's lock. One run takes about 60 s, so `scripts/test` starts it in the background.

The extra checkpoint and ping shifted the simulator's schedules, which broke two expected-failure tests that matched the text of one seed.
