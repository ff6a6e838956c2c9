# Large requests and replies held the event loop

- **Found by** testers (models). A transaction of 100,000 commands, or one with a request and reply of about 100 MB, caused failovers.
- **Cause:** the event loop parsed a request at each attempt, and copied its arguments for the job. It copied the frames of a transaction twice, and a reply that waited for a commit twice.
  The retry of an exactly-once request copied its stored reply without a charge. A transaction that waited compiled all its new scripts, and each `EVALSHA` in it read its source twice.
  Those two held the event loop for 4.6 s and 0.6 s (measured), and were found by a profile of the first fix.
- **Fix:** a job parses and authorizes a request with over 32,768 arguments. All attempts and the executing job share the result. Large frames and replies are moved.
  A stored reply is charged as work. A waiting request compiles about 256 KiB of new scripts, a long chain of `or` is charged by its square, and a source is read once. See [the options and measurements](../long-requests.md#parsing-in-a-job).
- **Cost:** the calls behind such a request on its connection wait for the job. The parsed form, 16 bytes per argument, counts toward the client buffers while the request waits. A backup leaves such a read to the primary.
  A transaction of over 256 KiB with scripts waits for the earlier publishers of its connection.
- **Three further paths:** `PUBLISH` was bound to its slot after the job, by a parse of all commands, which also discarded the job's result. The transaction now knows where each one is, and binds them first.
  A transaction without keys keeps its parsed form during the check for lost watches. While a connection is closing, a write of over 32,768 arguments is recorded for its slot instead of each key, so it supersedes all keys of that slot.
  The longest stall with 99,000 commands and 3.9 million arguments fell from 228 and 233 ms to 18 and 19 ms with `PUBLISH`, and from 140 and 162 ms to 14 and 12 ms without keys (CPU time, measured).
- **Open:** each attempt of an `EXEC` decodes all watched keys, and the first one authorizes them. That takes 43 to 46 ms for 650,000, near the limit of a request (measured). A fix must pass them encoded through the store and the commands.
  The expected failure is `test_exec_of_many_watched_keys_does_not_hold_the_event_loop`.
- **Tests:** the scripts of `parsing_jobs.rs`, `test_permissions_of_requests_that_a_job_parses`, `long_stored_reply_moves_its_retry_to_a_job`, `waiting_request_compiles_only_its_first_new_scripts`,
  `quadratic_compilations_move_a_transaction_to_a_job`.
