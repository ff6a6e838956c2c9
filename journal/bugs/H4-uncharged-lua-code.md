# Uncharged C code in Lua froze a server

- **Found by** two testers (models).
- **Symptom:** one `table.insert` with a negative index held the event loop for 35 s, and compiling a chain of `or` for 5 s. A script that
  read 60,000 similar strings kept its partition closed for over a minute.
- **Cause:** no hook runs inside C. Several loops had no charge, or were charged with another integer than C used. The model of the pattern
  matcher differed from Lua for back-references to `()`, and for a set that ends in `-%%`. The compiler's jump lists are quadratic. Lua 5.1
  hashes at most 32 bytes of a string.
- **Fix:** integers are clamped once, for the charge and for C. `insert`, `remove`, `concat` and replacements are charged; `foreachi`,
  `maxn` and the comparisons of `sort` are Lua code. A source may have 4,096 jump keywords, and its size counts as work. Every charge checks
  the cancellation, and conversions charge each value.
- **Also:** in a job, the hook runs every 32 instructions instead of 256. One instruction can scan 30 MB, which delays a cancellation, and
  a script that appended to a string of 3 MB could reach the memory limit between two collections.
- **Measured** on a loaded machine, best of 3, before and after: 90 million empty iterations 348 and 528 ms; a million `table.insert` 129 and
  313 ms; sorting 200,000 numbers 65 and 320 ms; 100,000 calls 57 and 92 ms. The longest permitted chain of `or` compiles in 26 ms.
- **Tests:** `loops_of_library_functions_count_as_instructions`, `cancellation_ends_a_sort_and_a_conversion`,
  `source_whose_compilation_is_quadratic_is_refused`, `many_compilations_move_a_transaction_to_a_job`,
  `search_finds_the_same_matches_as_lua`.
- **Cost:** `table.insert`, `table.remove` and `table.sort` pass through Lua code, and count more instructions. Still open: the script with
  similar strings is refused after 4 s, and then frees its partition. Only a patched `lstring.c` cures that. The `lua-src` crate offers no
  way to patch or locate its sources, so it takes a copy of Lua in this repository. It was [fixed later](0.4.0-X2-similar-lua-strings.md) without one.
