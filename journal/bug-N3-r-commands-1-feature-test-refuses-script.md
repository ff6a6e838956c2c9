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
- **Cost:** `redis.SERVER_NAME or 'redis'` is now `rushkv`. A missing function that is passed as an optional argument, as to `table.sort`, still raises no error.
- **Review** by a second tester (a model): the two replaced statements now succeed, and the new test of the constants covers them. The test of a missing member keeps its three cases, and is as strict.
