# Crates by layer

**Problem.** The command-line crate had 16,000 lines in seven unrelated programs, and the runtime contained the engine, so every tool linked RocksDB. The server's 39 modules
were one flat list. Several features were about to edit these files, and a move conflicts with every open change.

**Decision.** One commit moved files, and changed no behavior: `crates/{base,core,drivers,tools,testing}`, six new crates, and five directories in the server.

- The client of the managers went to `rushkv-cli-support`, not to `rushkv-admin`: `admin` dispatches to `backup`, which needs that client, so the two would have formed a cycle.
- The engine depends on the runtime for threads, priorities and file limits (14 items). A third crate for those was not worth its manifest.
- `admission/` has only the order of long requests so far. The rest of flow control is interleaved with execution, and moves when the server is split.
- The planted bugs name files by path. `planted_bugs.py --apply` checks them in under a second.

`scripts/test --fast` omits the simulator's fleet and command-line tests, which took 67 and 39 s of the 181 s that all crates without I/O needed on a busy machine (measured, one run).
