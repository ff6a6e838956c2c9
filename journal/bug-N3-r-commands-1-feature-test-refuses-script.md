# N3-r-commands-1: a test for a missing library member refused a correct script

- **Found by** a reviewer (a model), by a comparison with 0.2.0 and Valkey. No release had the bug.
- **Symptom:** a script with `redis.SERVER_NAME or 'redis'` and a later `pcall(cjson.decode, nil)` failed with "'redis.SERVER_NAME' is not supported".
- **Cause:** after the read of a missing member, every error that mentioned `nil` counted as its use.
- **Fix:** a caught error counts only if it calls `nil` or names the member.
- **Test:** `script_that_tests_for_a_missing_member_catches_unrelated_errors`.
- **Cost:** Lua does not track where a `nil` came from, so the rule remains a heuristic. A caught call of an unrelated `nil` still refuses such a script.
  A script that passes a missing constant on, and catches the resulting error, keeps its earlier writes.
