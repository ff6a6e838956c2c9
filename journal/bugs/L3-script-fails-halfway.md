# A correct script failed halfway

- **Found by** a tester (a model), by varying the number of arguments of `DEL` and `RPUSH`.
- **Symptom:** "too many results to unpack" for 2,160 items of 500 bytes, and the `DEL` before it was committed.
- **Cause:** the vendored `lua_checkstack` reports a failed allocation like too many values. On the event loop, that failure should have
  moved the script to a job. In a job, it should have refused the whole script.
- **Fix:** every caught error passes `describe_error`. It takes a stack error for the memory limit if the peak of the heap leaves too little
  room for one growth of the stack. A false positive only repeats the run in a job, or needs a heap above 32 MiB.
- **Tests:** `stack_that_cannot_grow_on_the_event_loop_moves_the_script_to_a_job`,
  `stack_that_cannot_grow_at_the_memory_limit_has_no_effect`. The first two versions of the former passed without the fix: the binding
  allocates about 160 more bytes per argument than expected, so they missed the window.
- **Cost:** none. Recording the failure in the allocator was considered and rejected: mlua recognizes its allocator by address, and without
  it no longer exempts its unprotected allocations from the limit.
