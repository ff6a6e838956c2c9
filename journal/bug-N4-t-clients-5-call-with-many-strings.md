# N4-t-clients-5: a call with about 8,000 strings is refused (open)

- **Found by** a tester (a model). `redis.call('RPUSH', KEYS[1], unpack(ARGV))` with 7,990 to 7,999 strings gets the error of the memory limit, and has no effect. Valkey executes it.
- **Cause,** inferred: mlua holds one reference per string argument on a Lua stack of 8,000 slots, and its failure is reported like a failed allocation.
- **No fix was attempted.** Passing the arguments in a table would add a Lua function to every call, for the last 10 of 7,999 values.
- **Test:** `known_issue_call_with_7_999_strings_is_refused`.
