# A write that waits for client memory passes the fence

- **Found by** a tester (a model). Slow uploads held half of the client buffers, so a `SET` of 2 MB was not read. Its client closed after 2.5 s, another one wrote the key, and the old `SET` then overwrote it.
- **Cause:** the end of the input stayed in the client's kernel until the grant, and the wait did not count toward the age of the request.
- **Fix:** it counts. The write is then late, and does not start if the input has ended. The end arrives with the last bytes of the request.
- **Rejected,** by reasoning: refusing each request that has waited for the reply timeout. Concurrent large writes wait that long on a working server.
- **Test:** `test_write_that_has_waited_for_memory_does_not_start_after_its_client_has_closed`.
- **Cost:** a client that half-closes behind such a write gets `TIMEDOUT`.
- **Open:** a wait below `--late-write-timeout`, and an end behind further requests that the server has not read. The client gets no reply during the wait. Expected failure: `test_pipeline_that_has_waited_for_memory_does_not_start_after_its_client_has_closed`.
