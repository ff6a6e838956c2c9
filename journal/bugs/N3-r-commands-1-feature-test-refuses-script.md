# N3-r-commands-1: a test for a missing library member refused a correct script

- **Found by** a reviewer (a model), by a comparison with 0.2.0 and Valkey. No release had the bug.
- **Symptom:** a script with `redis.SERVER_NAME or 'redis'` and a later `pcall(cjson.decode, nil)` failed with "'redis.SERVER_NAME' is not supported".
- **Cause:** after the read of a missing member, every error that mentioned `nil` counted as its use.
- **Fix:** a caught error counts only if it calls `nil` or names the member.
- **Test:** `script_that_tests_for_a_missing_member_catches_unrelated_errors`.
- **Cost:** Lua does not track where a `nil` came from, so the rule remains a heuristic. A caught call of an unrelated `nil` still refuses such a script.

## A caught error from a missing member kept the script's writes

- **Found by** the same reviewer. `LPOP` followed by `redis.pcall('RPUSH', KEYS[1], cjson._VERSION)` lost the item. Valkey executes both.
- **Cause:** a `nil` constant can cause any error, or none, so no rule on the text of errors detects its use.
- **Fix:** the nine constants are defined, so only functions are missing. The errors that a function would have avoided refuse the script: those of a call, a callback and a table key.
- **Tests:** `script_can_pass_each_constant_of_valkey_to_a_protected_call`, and four new `UNSUPPORTED_STATEMENTS`, which replace two with constants.
  The test of a missing member now reads `redis.acl_check_cmd`.
- **Cost:** `redis.SERVER_NAME or 'redis'` is now `rushkv`.
- **Review** by a second tester (a model): the two replaced statements now succeed, and the new test of the constants covers them. The test of a missing member keeps its three cases, and is as strict.

## A missing function as an optional argument gave a wrong answer

- **Found by** the author of the previous fix (a model). `table.sort({'a', 'b'}, string.gfind)` used the default order, and the script kept its writes. Valkey 9.1 gives `b`, `a`.
- **Cause:** `nil` selects the default of an optional parameter, and raises no error.
- **Fix:** after the read of a missing function, an explicit `nil` comparator refuses the script. No other library function has an optional callback.
- **Tests:** that statement in `UNSUPPORTED_STATEMENTS`, which failed without the fix, and `sort_uses_the_default_order_if_its_comparator_cannot_be_a_missing_function`.
- **Cost:** a script with a feature test and an unrelated `table.sort(items, nil)` is refused. `table.sort(items)` is not.
- **Open** for the optional parameters of a script's own functions: `decode or default` executes the same instructions as a feature test. **Test:** `known_issue_missing_function_selects_the_default_of_an_optional_parameter`.
- **Rejected,** without an implementation: stubs that refuse the script when called. They would refuse `if cjson.encode_sparse_array then cjson.encode_sparse_array(true) end`, which runs today.
