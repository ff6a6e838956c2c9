# S6: no fuzz targets for the RDB decoder and Lua, and no audit

**Found by** a review of the project's records (by a model).

The targets `rdb` and `lua` are new. Their logic is in `rushkv-sim/src/value_fuzzing.rs`, which `malformed_input.rs` runs with seeded edits. Each ran once for 150 s without a sanitizer, from the
RDB files and the scripts of the existing tests:

| Target | Inputs | Covered edges | Failures |
|---|---|---|---|
| `rdb` | 13,716,079 | 1,777 | 0 |
| `lua` | 710,821 | 4,117 | 0 |

The C code of Lua has no coverage instrumentation and ran without a sanitizer, so the run shows little about its memory safety. The Lua target has a low work limit, so it does not reach the limits of jobs.

## The audit

**No RustSec advisory up to RUSTSEC-2026-0601, published on 2026-11-26, affects a version in `Cargo.lock`.** A model made the comparison on 2027-01-09 by reading a stored copy of
`rustsec/advisory-db`. `cargo audit` has not run, because that copy cannot be cloned.

1. It compared the 255 locked packages with the database's package index (`js/index.js` at commit 7c6f7f0a). 40 names occur in both.
2. It read the 76 numbered advisories under `crates/NAME/` for these, and compared their version ranges with the locked versions. All are patched or unaffected, except
   RUSTSEC-2025-0007 (`ring`), which is withdrawn. `libz-sys` 1.1.33 is exactly the first version with the fix of RUSTSEC-2026-0544.

Not covered: later advisories, later edits of those that were read, yanked versions, the standard library, the lock files under `tests/`, and defects of bundled C and C++ code
that have no RustSec advisory.
