# A write that waits for client memory passes the fence

- **Found by** a tester (a model). Slow uploads held half of the client buffers, so a `SET` of 2 MB was not read. Its client closed after 2.5 s, another one wrote the key, and the old `SET` then overwrote it.
- **Cause:** the end of the input stayed in the client's kernel until the grant, and the wait did not count toward the age of the request.
- **Fix:** it counts. The write is then late, and does not start if the input has ended. The end arrives with the last bytes of the request.
- **Rejected,** by reasoning: refusing each request that has waited for the reply timeout. Concurrent large writes wait that long on a working server.
- **Test:** `test_write_that_has_waited_for_memory_does_not_start_after_its_client_has_closed`.
- **Cost:** a client that half-closes behind such a write gets `TIMEDOUT`.

## Short waits

- **A wait below `--late-write-timeout`** still passed. The end of the input now counts from the start of the wait, like one in an accept backlog, and the server records the written keys while any request waits.
  The write is refused only if its key was written since. The test is `test_write_that_has_waited_briefly_for_memory_does_not_follow_a_later_one`.
- **Replies shortened the wait,** found by reading: it counted from the last progress, which includes output. The test is `output_does_not_shorten_the_wait_for_a_grant`.

## Open

An end behind further requests that the server has not read is invisible when the first one executes. The client gets no reply during the wait. The expected failure is
`test_pipeline_that_has_waited_for_memory_does_not_start_after_its_client_has_closed`. These options were worked out, and not built:

| Option | Obstacle |
|---|---|
| Refuse such a write if another connection has written its key | The same must hold for all input that the kernels held meanwhile, whose end is unknown. Producers that share a list, and multiplexed connections, would fail for megabytes after each wait |
| Read to the end of the input first | That takes up to both socket buffers per connection, exactly while no memory is free, and a timer for a client that is merely silent |
| Make a closed socket answer with a reset | That needs a byte of output. RESP has none that all libraries ignore |
