# A script that allocates nothing held the event loop for seconds

- **Found by** a tester (a model). One `EVAL_RO` that calls `lower` 5,000 times on 60 KB, or converts a literal of 200 KB to a number 30,000 times, used 0.8 to 3.4 s of the event loop. The primary was replaced in 5 of 5 runs.
- **Cause:** a run on the event loop was charged for its allocations, and for one pass over its new data per 256 instructions. A result that is already interned, a comparison and a conversion allocate nothing, and each reads a whole string. Literals were no new data.
- **Fix:** after the first tick, each instruction on the event loop is charged for the longest string that the script has used, literals included. All strings pass through `intern_string`, which records that length.
- **Rejected:** a charge for the strings that are interned again. It is exact, but misses comparisons and conversions.
- **Cost:** a script becomes a long request after about 1,600 instructions if it has a string of 10 KB, and after 256 to 512 with 64 KB or more (calculated). Until then it can still read that string 256 times.
  A script without declared keys must reach its first key within the same bound.
- **Test:** `only_a_loop_over_a_long_string_moves_its_script_to_a_job`.
