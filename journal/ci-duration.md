# The duration of CI

## Problem

`.ci/run` took 35 minutes on 32 cores, against a limit of 25. Lints and builds took 5, `cargo test` 16, and the Python suites most of the rest, all in series.
The simulator ran beside them for 21 to 26 minutes: 76,500 seeds at 0.36 s each, and the planted bugs.

## The cost of a seed

The guess was one hot spot that a recent feature had added. The profile is flat instead. A seed has 76,000 events of about 4 µs, and no function but `malloc` exceeds 3.2%.

| Part (perf, 200 seeds, measured) | Share |
|---|---|
| Turns of servers and managers | 49% |
| Their jobs | 15% |
| Oracles, of which 5 points run the product's recovery | 12% |
| Clients | 7% |
| The history checker | 4% |
| Across these: mimalloc, mostly one cache miss on its free list | 14% |
| Across these: the creation of Lua interpreters, one for each script that runs in a job | 6% |

Consecutive timings on the busy machine varied by 15%, which first hid the gain of the allocator. The figures below are from builds that ran the same 120 seeds at the same time (user time, measured once).

| Change | Time | Gain by itself |
|---|---|---|
| None | 45.6 s | |
| A per-thread LIFO cache of small blocks in front of mimalloc, only in the executable `rushkv-sim` | 40.6 s | 11% |
| Also fat LTO with one codegen unit (the profile `simulator`). The first two builds had frame pointers, which cost nothing measurable | 36.9 s | 9% |
| Also the code in huge pages. Rejected | 36.2 s | 2% |

Two more changes were not timed by themselves. `sandbox.lua` is compiled once per process, which also serves the product, and a directory sync of the simulated disk is no longer quadratic. The profile attributes about 4% and 1.7% to them.
With all changes and the other commits up to a25cfcac, the 120 seeds took 30.8 and 32.9 s, against 39.9 and 40.2 s at a79fa6c6 and 32.6 s without these two (measured at the same time). That is 21% less, far from the former 0.1 s per seed.

Profile-guided optimization suits such a profile, but was not tried: it needs an `llvm-profdata` of the compiler's LLVM version, which the toolchain lacks, and a second build before the first seed.
The remaining cost is the product's fixed work per turn, spread over dozens of functions.

## The schedule

| Job | Starts | Protection of the other jobs |
|---|---|---|
| The swarm and the planted bugs | At once, with their own builds without RocksDB | `SCHED_IDLE`, on all cores. At nice 10 they had 36 times the weight of the servers' background threads |
| `known_issues`, `upgrade` | After the product's build | Data in tmpfs |
| The short Python suites | After the build of the tests | Data in tmpfs, and a quarter of the cores |
| The integration tests of the simulator and the model | The same | Nice 19 |
| The other Rust tests, then the audit | The same, after a `sync` | The only clusters on the disk, on the other cores |
| Lints | After the Rust tests, because clippy takes the lock of the target directory | Nice 19 |

- Clippy does not compile RocksDB again. It shares the output of the build script, and takes about 30 s.
- tmpfs hides no known issue: the four tests that did not show their bug there did not show it on the disk either (measured once).
- cargo-nextest was not tried. It would run the real-process tests of all executables together, on one disk, and change the load that each was written for.

All jobs need about 35,000 core-seconds, or 18 minutes of 32 cores (extrapolated). `scripts/test` prints the duration of each step.

## Eight cores

Below 16 cores, the script ran all jobs in series. The deterministic jobs now run in the background on any machine. The suites in tmpfs overlap each other and the build of the tests, and the Rust tests start after them.
No test has changed. The number of seeds already followed the cores, so eight run 19,125 instead of 76,500.

The planted bugs do not shrink: they took 9,300 core-seconds (measured on a slower machine), which two workers would have needed most of the limit for. They now get eight. Half of that time was `expired_retry_is_applied`, which only seed 10,567 of at most 20,000 caught.
Write deadlines refuse the same late writes, so the bug shows only before a finalization, with a delayed connection, a short expiry margin and no grace period. The scenario `delay-swarm` has all four, and its tenth seed catches it.

## Intermittent failures

| Test | Cause | Fix |
|---|---|---|
| `wait_without_a_reply_ends_at_the_timeout_with_a_test_of_the_keys` | The product, found by reading. If the reply to a pop arrived after the command's timeout, the result was null, although the pop may have run long before the timeout | An attempt that spans the timeout is repeated. A new test delays the reply |
| `pop_of_a_connected_client_is_served_between_long_scripts` | The test. Its script had a fixed amount of work, which exceeded the call timeout of 15 s on a third of a core (3 of 3 runs) | It calibrates the script to 600 ms. A starved pop then more often succeeds by chance, so it also limits the number of scripts per pop |
| `drain_rebalance_and_removal_keep_the_data` | Not reproduced: a quarter of a core does not cause it. A stalled disk prevents elections, and this is the first cluster after cargo has written all test executables | A `sync` after the build, and the test's data in tmpfs |
| `BusyLoop` of the simulator | The oracle counted turns that each answer one request of a pipeline | A turn in which a client's socket accepts bytes is progress |
