# A redis-py client that threads share reorders a pipeline

- **Found by** a tester (a model): under restarts and pauses, a `GET` missed the preceding `SET` in 20 of 15,840 pipelines. With one client per thread, none of 5,472 did.
- **Cause:** the library looks up the primary for each command, and another thread updates the slot map in between. The start goes to the former primary, and is repeated behind the rest.
- **Open.** No server can detect it: the new primary receives an ordinary pipeline, and the former one can be dead.
- **Test:** `test_redis_py_keeps_the_order_of_a_pipeline_if_another_thread_reloads_the_slot_map`, expected to fail.
