# Lua scripts

## Problem

redis-py's `Lock` could acquire and not release, and every rate limiter failed, because they need `EVAL`. A script has to be atomic and
exactly-once, must not stall the event loop, and must leave the simulator deterministic.

## Decisions

**A script is one command.** Its calls run through the transaction overlay, so its effects are one list of mutations. Replicating the script
itself would have made every backup depend on Lua's determinism. Envelopes, `RKV.ONCE`, versions and fragments needed no change.

**A miss abandons the run, after some speculation.** Stopping at the first miss needs one round of loads per key. After a miss, calls
return `false`, and the script gets three times the instructions that it has used. Measured with a view in which every first read misses: 2,000
undeclared keys take at most 4 rounds.

**`mlua` with the reference Lua 5.1.** The raw C API would be faster, but errors unwind by `longjmp` through Rust frames. One state is reused,
so everything that a script can reach is read-only. Libraries are userdata, because `rawset` and `table.insert` bypass a table's metatable.

**The cache is per process.** Storing scripts in each partition would survive a failover, but `SCRIPT LOAD` names no partition, and the
tested libraries already handle `NOSCRIPT` or send the source. The proxy sends the source instead of the digest. Retrying after `NOSCRIPT` would reorder a pipeline.

## Limits

An instruction hook alone bounds little. Each row is a way to run long between two ticks.

| Hole | Remedy |
|---|---|
| `s = s .. 'x'` in a loop copies megabytes per instruction | The automatic collector is off, so heap growth is allocation, and is charged. The hook collects |
| Patterns backtrack inside C, and 5.1 overflows its stack on long ones | A matcher in Rust makes the same search first and counts its steps. Lua still produces the result, so a mistake in ours can only misprice |
| `pcall` catches the hook's error | The sandbox's `pcall` raises it again |
| An `xpcall` handler runs with the hook disabled | It is called after the stack has unwound |
| `string.rep('', 2^31)`, `table.sort` | Charged before they run |
| Comparing long strings allocates nothing | On the event loop each tick also costs the size of the heap. A job is cancelled when its request times out |
| Long scripts in 16 partitions occupy all workers that load data | They have their own lane |

A clock in the hook would have been simpler than cancellation, but the simulator could not replay it. The cancellation flag is set by the
event loop, and a simulated job never sees it change.

## Determinism

String hashes in 5.1 have no seed, so table order is fixed unless a key is a table or a function. Iterating over such a table is an error. An
allocator with fixed addresses would have allowed it, but `mlua` owns the allocator. 200 seeds with scripts in their histories gave equal traces in
two processes.

## What tests found

| Guess | Fact | Action |
|---|---|---|
| `SCRIPT FLUSH` can run at once, like other local commands | It overtook a parked `EXEC`, whose `EVALSHA` then failed | `SCRIPT` waits for earlier replies, and a parked `EVAL` caches its script |
| Table order equals Valkey's | It differs for string keys | Unspecified in both; the comparison sorts |
| 2^63 converts to the largest integer | Valkey on x86 returns the smallest | Kept ours |
| The least recently used script is evicted first | All scripts that were only inserted had one use count | Insertion counts as a use |

## Speed

`docs/reference/commands.md` has the figures. Loops and scripts with many writes run at about Valkey's speed. Whatever passes many values between Lua and Rust
is three to eight times slower: JSON, long replies and pattern checks. The profile is flat, and its top is the binding's references and
protected calls. Closing that gap needs the raw API, and was not tried.

`peak.json` at 500,000 ops/s on an idle 32-core machine, four alternating runs of 12 s: 6.56 cores (6.43 to 6.77) before lists and scripts, and
6.47 (6.47 to 6.64) with them. The p99 of reads was 0.62 to 0.69 ms before, and 0.62 to 0.71 ms after.
