# S6: no fuzz targets for the RDB decoder and Lua, and no audit

**Found by** a review of the project's records (by a model).

The targets `rdb` and `lua` are new. Their logic is in `rushkv-sim/src/value_fuzzing.rs`, which `malformed_input.rs` runs with seeded edits. Each ran once for 150 s without a sanitizer, from the
RDB files and the scripts of the existing tests:

| Target | Inputs | Covered edges | Failures |
|---|---|---|---|
| `rdb` | 13,716,079 | 1,777 | 0 |
| `lua` | 710,821 | 4,117 | 0 |

The C code of Lua has no coverage instrumentation and ran without a sanitizer, so the run shows little about its memory safety. The Lua target has a low work limit, so it does not reach the limits of jobs.

**The audit has not run.** `cargo audit` needs the RustSec advisory database, which was not available in the development environment.
A later search of the available package lists found audit tools and clients that download a database, but no copy of one.
