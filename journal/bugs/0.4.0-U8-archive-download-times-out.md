# A restore failed over a slow link

- **Found by** a tester (a model). At 24 Mbit/s, it ended after 30 s with "request or response body error".
- **Cause:** the default timeout of `object_store` covers a whole request.
- **Fix:** the timeout covers the start of the response, and then each read.
- **Test:** `download_that_advances_outlasts_the_timeout`.
- **Open:** the library reports no progress of an upload (`known_issue_upload_that_advances_times_out`).
