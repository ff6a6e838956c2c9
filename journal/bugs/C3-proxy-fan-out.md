# Concurrent commands with many keys exceeded `--thread-memory`

- **Found by** a tester (a model), with 400 `DEL` commands of 4,200 keys, and with 600 `DBSIZE`.
- **Cause:** each created up to 4,096 calls, or one per partition, and only its bytes were charged.
- **Fix:** these commands share 16,384 calls per thread, and wait for their turn before they allocate. The arguments of an exclusive request are charged.
- **Tests:** `concurrent_commands_with_many_keys_wait_for_their_turn`, `waiting_command_fails_only_while_no_other_succeeds`.
- **Cost:** at most four long counts run at a time per thread.
