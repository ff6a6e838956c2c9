# A request was redirected although a later write of its pipeline committed

- **Found by** a tester (a model): at a change of primary, a redis-py pipeline of five pairs of `LREM` and `LPUSH` left one of five items, without an error.
- **Cause:** a reply that waited for another request's entry was redirected at the demotion, while the writes behind it awaited their outcome. The library repeated the `LREM` commands after those writes.
- **Fix:** such a reply shares the outcome of the next logged write of its connection. If that outcome stays unknown, it gets `TIMEDOUT`, which no library repeats.
- **Test:** `request_that_precedes_a_logged_write_of_its_pipeline_gets_no_retryable_error`.
- **Cost:** such a read gets an error if the write gets `UNCERTAIN`.
