# A new primary executed the rest of a pipeline whose start it had redirected

- **Found by** a tester (a model): a role returned during a redis-py pipeline on a slow link, and the list became 36..39, 0..35.
- **Cause:** a server kept no record of its redirects. The library repeats the redirected commands after the end of the pipeline.
- **Fix:** the further commands of that connection and partition get `TRYAGAIN`, which the library repeats in order. That ends when one request arrives alone for the second time, after a gap of 2 s, or after 30 s.
- **Test:** `new_primary_refuses_the_rest_of_a_redirected_pipeline_until_its_repetition`.
- **Cost:** the rest of such a pipeline is sent one command at a time. A single request within those 2 s needs one automatic retry.
- **Rejected:** the same rule for libraries that multiplex one connection, where new requests would pass the refused ones.
- **Limit:** RESP does not mark the end of a pipeline. A longer gap ends the refusals too early, and so do two equal commands if they and all between them arrive in separate reads.
