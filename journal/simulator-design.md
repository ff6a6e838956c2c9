# Simulator design

The problem: run 100,000 seeds of a whole cluster on one machine, and find protocol bugs that need two or three faults
within a few milliseconds of each other.

## A turn is atomic but has a duration

A freeze "between reading the clock and using it" seems to need coroutines or a thread per node. Both were rejected
without measurement: they put a context switch on every event. Instead a turn runs to completion while a cursor advances,
and each effect carries the cursor's time. A freeze inside `read_clock` only advances the cursor. A kill discards the
effects with a later time, which also yields a crash in the middle of a turn at no cost.

The first version assumed that a node receives no input during a turn. That is wrong: the runtime reads each socket when
it gets to it, so a freeze lets newer requests into the same turn. A turn that was frozen now ends its step without
`finish_turn`, and continues with whatever has arrived.

The price is that a node's state can be ahead of global time. The lease oracle therefore asks two servers about the
later of their two turn ends.

## A job runs at one instant

Options: run a job at its start and undo it after a crash; or run it at its end. Undo needs a versioned engine. Running
at the end never produces "durable but not yet reported". The job now runs between two delays, and a crash runs each
started job against a device that ignores everything after a random number of operations.

## The durability oracle has two paths

Asking the replica for its durable version trusts the code under test. Running recovery at every commit is exact, but it
copies the disk and replays the log three times per write. The oracle first searches the durable bytes of the last few
synced ranges for the payload. Recovery runs when that fails, for each empty payload, for each new member, and for every
128th version.

## Replica state is compared with a reference, not with other replicas

Replicas checkpoint at different versions, so their engines can rarely be compared with each other during a run. The
reference applies one entry at a time and keeps an additive digest for every version, so every checkpoint and every
installed snapshot is checked.

## Plans, not seeds

A seed changes its meaning with every change to the generator. The generator therefore emits an explicit plan, with
targets named by role and with probe triggers, which still aim at the right node after the timing has changed. The
shrinker tries each candidate with up to 8 latency seeds for the same reason.

## Worker processes

The release profile aborts on panic, and a second profile would rebuild RocksDB. Workers are processes that receive
plans over a pipe. This also reports stack overflows and endless loops with their seed.

## The fleet scenarios cannot afford the replica oracles everywhere

In a profile of `fleet`, inspecting about 20 replicas after every turn took 32% of the samples, mostly as cache misses.
The fleet scenarios therefore check only a sample of the partitions; see `fleet-simulation.md`.

## The fuzz run

The three targets for nodes edit frames and log sectors taken from
a swarm run, because random bytes would fail the first check of an id or a checksum.

A run of each target, 150 s with four processes on a shared machine and without a sanitizer, found no panic.

| Target | Input | Inputs in that run |
|---|---|---|
| `resp` | RESP requests in fragments, and replies | 16.7 million |
| `native` | Native frames in both directions | 337 million |
| `server_frames` | Frames from servers and managers, through `Replicator::handle_frame`, for one turn | 3.3 million |
| `manager_frames` | Frames from servers and managers, through `Manager`, for one turn | 2.5 million |
| `recovery` | Log sectors and the manager's state file, also with corrected batch checksums | 0.8 million |

## Speed

A swarm seed simulates 15 s and about 960 client operations on average. 10,000 seeds take 209 s with `--jobs 6`, or 125 ms per seed
and worker (measured on a 32-core machine with a load average of 80).
