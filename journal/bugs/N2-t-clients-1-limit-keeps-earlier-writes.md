# N2-t-clients-1: a script or transaction kept its writes before a limit

- **Found by** a tester (a model).
- **Symptom:** a script popped an item and then exceeded the size of a value, member or key. The pop was committed, and the item was lost.
  `MULTI` with an oversized `SETRANGE` or `APPEND` did the same. Redis executes both.
- **Cause:** only the limits of a request's output refused it. All others were ordinary errors, after which Redis's semantics keep the earlier writes.
- **Fix:** an error that Redis does not raise is a *refusal* (`CommandError::into_refusal`). It ends the script and the transaction around it without
  an effect, and `pcall` cannot catch it. In a batch, only its own step fails. `RKV.ONCE` still records the refusal of its own command.
- **Its kind:** all size limits; a script's limits inside `MULTI`; keys of another slot; missing commands, subcommands, options, globals and library members;
  nesting and pattern depths; tables as keys; damaged data; and commands without keys that the proxy answers
  inside `MULTI`. The missing names come from `COMMAND` and `_G` of Redis 8.8.0 and Valkey 9.1.0.
- **Comparison:** 49,010 calls of library functions ran on a cluster and on Valkey. That found `sha1hex` of other types, `setresp('3')` and
  surplus arguments of shifts, which now behave as in Valkey. `unpack` returns 7,999 values, as there.
  `cjson.decode` now accepts what Lua CJSON does, such as `NaN`, `+1` and invalid UTF-8: a refusal would have broken `pcall(cjson.decode, ...)` on foreign input.
- **Left as ordinary errors:** `SELECT 1` and `COPY ... DB 1`, which Redis Cluster refuses too; commands that only later versions of Redis have; and Lua's own
  limits of recursion, which both have. With 198 nested C calls, only Valkey still succeeded.
- **Rejected:** a refusal that `pcall` can catch. `if reply.err then return reply end` would lose the item again.
- **Tests:** `refusals.rs`, `refused_transaction_ends_its_batch_and_keeps_the_earlier_steps`. `valkey_executes_exactly_the_statements_that_refuse_a_script`
  checks the classification against Valkey. `no_argument_makes_a_function_panic_or_depend_on_the_inline_limits` now also takes "had no effect" for a refusal.
- **Cost:** a script that ignored such an error, as with `redis.pcall('PUBLISH', ...)`, now fails.

## Padding ran on the event loop

The same comparison made a healthy primary lose its role, three times of three: seven `SETRANGE key 8000000 v` in one transaction ran for 66 ms on the event loop, because
neither their arguments nor stored values were large. `SETRANGE` and `APPEND` now charge for the size of their result. Test: `long_padding_moves_a_request_to_a_job`.

## Review

A reviewer (a model) found `no_argument_makes_a_function_panic_or_depend_on_the_inline_limits` as strict as before: it still requires that the version is unchanged exactly
if the reply reports a refusal, and the reply to a panic does not count as one. The tests of refusals and of padding fail without their fixes.
The review found [one regression](N3-r-commands-1-feature-test-refuses-script.md), and a cost: `cjson.encode` of a cycle through 20,000 tables now reaches the instruction limit, which `pcall` cannot catch.
