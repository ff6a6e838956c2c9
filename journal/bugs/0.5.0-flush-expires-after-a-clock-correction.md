# `FLUSHALL` at a server fails after the correction of clocks that were ahead

- **Found by** testers (models). It got `UNCERTAIN` until the clocks had reached their former reading.
- **Cause:** the time of a partition never decreases, so it was past the deadline of the flush's envelope.
- **Fix:** like the native client, the server sends the flush again with a deadline that counts from the time in the refusal. It does so only if it has transmitted the refused one once, because otherwise an earlier transmission may have executed.
  The new deadline cannot stop a late flush while the partition's time stands still, so this needs the challenge of feature version 2.
- **Test:** `flush_succeeds_after_the_correction_of_clocks_that_were_ahead`, formerly an expected failure.
- **Cost:** a second round for such a flush. It still fails if the refusal takes over 200 ms.
