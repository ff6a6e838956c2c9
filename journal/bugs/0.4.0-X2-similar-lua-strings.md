# Similar strings made a script take quadratic time

- **Found by** a tester (a model). A read-only script that created 40,000 strings of 400 bytes held its partition for 4 s, and other users' writes failed.
- **Cause:** Lua 5.1 hashes at most 32 bytes of a string, so all of them were in one bucket.
- **Fix:** `string_table.rs` defines the three functions of Lua's `lstring.o`, so the linker omits that file. Strings of 32 bytes or more are hashed whole with XXH3. That script now takes 0.5 s on a busy machine (measured).
- **Rejected:** a patched copy of Lua, which is 17,000 lines for a change of three. `CFLAGS` with a forced header, which would also apply to RocksDB. Charging the collisions,
  which needs the same private structures and refuses honest scripts.
- **Cost:** unsafe code that depends on the layout of Lua 5.1.5. `pairs` visits long keys in another order.
- **Remains:** the hashes have no seed, because scripts must be deterministic. Keys that are constructed to collide are stopped after 4 s, like any long request.
- **Tests:** `similar_long_strings_have_different_hashes`, `the_structures_match_those_of_the_linked_library`.
