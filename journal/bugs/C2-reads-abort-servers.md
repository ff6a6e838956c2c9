# One read aborted a server

- **Found by** two testers (models).
- **Symptom:** a `BYLEX` bound of 270 kB, a huge negative sample count in a script, or a start index of 2^63 in `string.find` aborted a
  primary, and each retry the next one.
- **Cause:** the bound became a marker in a chunk, whose keys have 18 bits of length. The charged work was multiplied without a limit. Rust
  and C converted the start index differently, so the counted search was not the one that Lua made. In general, any panic ended the process.
- **Fix:** bounds are truncated, the work is capped, and Lua gets the index that was charged. Panics now unwind: one inside a command
  discards the output of its request, drops the interpreter, and is answered with an error, which an envelope records. A hook aborts at any
  other panic. Stack overflows and failed allocations remain fatal.
- **Tests:** `name_bound_of_any_length_selects_from_an_uncached_sorted_set`, `huge_sample_count_in_a_script_is_refused`,
  `pattern_limits_hold_for_any_start_index`, `only_a_panic_outside_a_command_aborts`. The seeded `no_argument_makes_a_command_panic` finds
  the first two bugs when their fixes are reverted. Its counterpart for Lua functions found that `error(_G)` replied with a heap address.
- **Cost:** unwinding tables in the executable; the time was not measured.
