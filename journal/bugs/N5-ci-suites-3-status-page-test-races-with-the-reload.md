# A test of the status page raced with the page's reload

- **Found by** a fixer (a model), which inserted a sleep of 3 s into the test.
- **Symptom:** `test_only_lasting_problems_show_and_they_last` failed with `net::ERR_ABORTED`.
- **Cause:** the test was wrong. Without managers, a request takes 3 to 4.5 s. The open page reloads after 5 s, which aborts a pending navigation.
- **Fix:** the test opens a new page. It also polls `/partitions` for the headline `Degraded`, which lasts 2 s, because a request for the overview can wait 1.5 s for a killed server. That race was not seen to fail.
- **Test:** it passes with the same sleep.
- **Cost:** none.

## Review

By a model that did not write the change. **The old test was wrong, and the new one is as strict.** `test_open_page_follows_a_crash_and_an_outage` still requires `Degraded` on the overview, and `No status` on an open page.
