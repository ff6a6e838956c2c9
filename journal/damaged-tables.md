# Repairing a damaged table

**Problem.** A server that met a bad checksum in a RocksDB table handed over and exited. It then restarted as if it were
intact, served until it reached the same block, and exited again. The simulator failed only single reads, so it never showed
that loop.

## Options

| Option | Outcome |
|---|---|
| Replace only the affected replica with a snapshot | Rejected on reading, not built. A range deletion does not spare compaction from reading the block, and a failed compaction refuses every later ingestion. One block can also hold keys of several replicas, or the catalog |
| Empty the store at once, and rely on the rules for empty disks | Rejected. A copy reads a whole replica, so each repair exposes the latent damage of its source. Three servers with damage in three different partitions would empty themselves in turn, although every partition had two good copies |
| Keep running with a damage mark until the store is dispensable | Rejected. The damage may prevent opening the engine or replaying the log, so a second path would be needed anyway |
| Run a quarantine node instead of the server until the manager releases the store | Chosen |

The quarantine node opens neither the engine nor the log, so it works for any damage. At first it did not know its store
id, and named its peer address instead. It now reads the id from the name of an empty file, which has no content to be torn or flipped.

## Safety

- Damaged bytes are never served, copied or applied, because RocksDB verifies each block. That was already so.
- A quarantined server neither registers nor reports a log position. To the protocol it is a server that is down.
- The manager releases a store that is in no configuration, if every partition has two verified members with
  recent heartbeats. Every member holds all committed entries, so two other disks hold them. The first rule checked only the
  partitions that target the store. The audit showed that it could delete a last copy, because the planner replaces a target
  before the new copy exists.
- The leader used to answer from its own map, so one that had lost its quorum could still permit the deletion. The release is now a
  Raft command that repeats the check when it is applied. It also marks the store as gone, so a delayed admission is rejected.
- The answer carries a random request id, so a delayed answer to an earlier quarantine releases nothing.
- An unknown store is never released. `--managers` might name another cluster.
- RocksDB's own `Corruption` status and the [failed reads below](#other-damage) are `StorageError::DamagedTable`. An unknown format version is `Corrupt`, which only
  stops the server, so starting the wrong binary empties nothing.

## Other damage

`EIO` on a block and a missing `MANIFEST` were `IOError`s of RocksDB, so they restarted the server for ever. RocksDB gives no errno, only text, so the engine matches the
descriptions of its reads, and real-process tests pin them. `EIO` on a *write* is no damage: the stored data is intact, and a fault of shared storage would otherwise put
every server into quarantine. Tables without `CURRENT` are checked before the engine opens, because RocksDB would create a new database there.

A damaged `ROLE` file needs no copy from other members. The role follows from the directory's contents, and every other file has its own format version. A well-formed
marker with another role or version is still refused.

## Costs and limits

A whole store is copied for one bad block, and the repair takes two restarts by a supervisor. Replacing the process with
`exec` was rejected, because it would inherit the affinity of a pinned event loop.

A partition with two members stops if one is quarantined and the other restarts, since one log is no proof against an old disk.
The operator then accepts that log; see `recovery-evidence.md`.

## Tests

The swarm's fault `damage_table` makes every read of one key fail for good, and after up to 31 engine writes all writes too, as
a compaction would. In 3,000 seeds, 160 had the fault, and 89 of those ended with a release; in the rest nothing reached the block, or
the store stayed in quarantine. One seed failed: the damage preceded the store's registration, so its address was unknown. That
is the last row of the operator's table, and the swarm now damages registered stores only.

`crates/rushkv/tests/damaged_table.rs` overwrites 64 bytes of a real table. It checks the rebuilt store, and that nothing is
deleted while another server is down.

That test failed in about 1 of 16 runs, through a race of its own. A compaction had read the table before the test damaged it,
and then replaced it with an intact one, so the server rightly kept running. The test now damages the largest table again before
each comparison (b05ecd7).

## The checks of the manifest

RocksDB lists its tables in `engine/MANIFEST-*`. After each write and each compaction, the name of the empty file `engine/committed-*` records the number, the length and the checksum of that list.

| At a start | Effect |
|---|---|
| The manifest lacks any of those bytes | The store counts as damaged, and no table is deleted |
| A later record names a missing table, as after a failed sync | It is removed. The log still has that checkpoint's entries |
| Any table is missing, or has a wrong size or an invalid footer | The store counts as damaged. A running server checks the names and the sizes every 2 s |
| Any table has a newer format | The server exits, and changes nothing |
