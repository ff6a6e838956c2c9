# N4-t-clients-5: a call with about 8,000 strings is refused (open)

- **Found by** a tester (a model). `redis.call('RPUSH', KEYS[1], unpack(ARGV))` with 7,990 to 7,999 strings got the error of the memory limit, and had no effect. Valkey executes it.
- **Cause.** mlua holds one reference per string argument on a Lua stack of 8,000 slots, and raises the same `StackError` for a full stack as for a failed allocation.
- **Fixed: the error text.** If the heap is far from its limit, the refusal says `too many strings or tables in one call`.
- **Open: the refusal.** No fix was attempted. Passing the arguments in a table would add a Lua function to every call, for the last 10 of 7,999 values.
- **Test:** `known_issue_call_with_7_999_strings_is_refused`, which accepts only the new text.
