# N3-t-clients-10: Lua functions differed from Valkey's

- **Found by** a tester (a model), by a comparison with Valkey 9.1.
- **Symptom:** `redis.sha1hex(false)` failed a script halfway. An `xpcall` handler got a string instead of a table for an error of `redis.call`, and `bit.tobit` differed above 2^51.
- **Cause:** these functions are reimplemented, and the comparison with Valkey lacked such arguments.
- **Fix:** all three behave as in Valkey.
- **Test:** `scripts_match_valkey`.
- **Cost:** a handler that takes such an error for a string must read its field `err`.
- **Unchanged:** what Lua or C leaves unspecified is listed in docs/guide/scripts.md: the random sequence, the order of keys, and the conversion of NaN and huge numbers.
  `EXEC` with an argument leaves the transaction open, and the proxy accepts `WAIT a b`. docs/reference/commands.md lists both.

## Review (N3-r-commands-2)

A reviewer (a model) compared scripts on 0.2.0, this build and Valkey. An FNV hash through `bit.band` has another result than on 0.2.0, and `cjson.decode` accepts
text that the manual of 0.2.0 excluded. Both match Valkey, and now have upgrade steps. `scripts_match_valkey` fails with the old conversion of `bit`.
