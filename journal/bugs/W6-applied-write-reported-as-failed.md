# Servers reported an applied write as failed

- **Found by** three testers (models).
- **Symptom:** the retry of an applied `RKV.ONCE` got "not applied" on a full disk, and "a different command" after a proxy had restarted. A
  script error of 64 KiB turned a committed `EXEC` into `ERR`.
- **Cause:** the full disk was checked before the records. The digest covered `EVAL` or `EVALSHA` as sent. The reply parser refused lines
  that servers write.
- **Fix:** a request that may have a record is refused only after the lookup, and the refusal is not recorded. In a batch with other steps,
  only the steps that add data get the error. A script counts as its SHA-1. The parser accepts lines of any length. Also, `{big_number=}`
  and `{verbatim_string=}` results now match Valkey, and `redis.call(true)` is an error.
- **Tests:** `full_disk_refuses_a_new_write_but_repeats_a_stored_reply`, `full_disk_refuses_only_the_steps_that_add_data`,
  `a_full_disk_of_any_member_refuses_only_writes_that_add_data`, `once_takes_eval_and_evalsha_of_one_script_for_the_same_command`,
  `long_error_and_status_of_a_script_can_be_parsed`, `scripts_match_valkey`.
- **Cost:** on a full disk, a refused write of the native client or the proxy reads its session record. A script in `RKV.ONCE` costs a SHA-1
  of its arguments, and of its source for `EVAL`.
