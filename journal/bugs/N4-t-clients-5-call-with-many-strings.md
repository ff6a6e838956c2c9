# N4-t-clients-5: a call with about 8,000 strings was refused

- **Found by** a tester (a model). `redis.call('RPUSH', KEYS[1], unpack(ARGV))` with 7,990 to 7,999 strings got the error of the memory limit, and had no effect. Valkey executes it.
- **Cause.** mlua holds one reference per string argument on a Lua stack of 8,000 slots. It also needs free slots in the current frame, which has the same limit, to collect garbage.
- **Fix.** After a `StackError`, the script runs once more, with a Lua wrapper that passes long argument lists as one table. A collection that finds the frame full is left to a later tick.
  The first attempt has no wrapper, because `return redis.call(...)` would be a tail call of a Lua function, which removes the script's line from errors.
- **Also fixed.** `bit.bor` with as many numeric strings raised a runtime error, which kept the script's writes, because mlua wraps that `StackError` in `BadArgument`. It now refuses the script.
- **Tests:** `call_accepts_as_many_strings_as_unpack_returns`, `garbage_collection_that_is_due_at_a_full_stack_does_not_refuse_the_script` and
  `library_function_with_too_many_strings_refuses_the_script`. Each failed without its part of the fix. The tester's script passes.
- **Cost.** Such a script runs twice up to that call, and the error of its `return redis.call(...)` names no line.
