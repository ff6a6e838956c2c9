# Blocked clients lost their turn, or got null early

- **Found by** a tester (a model), who compared the order with Valkey's.
- **Causes:** a push only queued the oldest waiter, so the next command of a pipeline ran first. Only that waiter's own write woke the next one, so
  `RKV.AWAIT` or an error ended the chain. `is_plain_read` let a backup, or a primary in its fence, answer `RKV.AWAIT` without blocking.
- **Fix:** a woken request has precedence over the writes of its slot, also while it loads a key, and wakes its successors however it ends. Only a
  serving primary runs a blocking command.
- **Rejected:** running the waiter at once after the push. `BLMOVE` often has to load its destination first, and would still be overtaken.
- **Tests:** `blocked_client_precedes_the_writes_behind_the_push`, `waiter_that_takes_nothing_wakes_the_next_one`,
  `write_to_several_keys_serves_the_oldest_clients_first`, `await_is_answered_only_by_a_serving_primary`.
- **Cost:** a write waits while a woken request of its slot runs. A waiter whose client does not read its replies can still be overtaken, so that it stops nobody.
