# A restore failed over a slow link

- **Found by** a tester (a model). At 24 Mbit/s, it ended after 30 s with "request or response body error".
- **Cause:** the default timeout of `object_store` covers a whole request.
- **Fix:** the timeout covers the start of the response, and then each read.
- **Test:** `download_that_advances_outlasts_the_timeout`.
- Uploads had [the same bug](0.4.0-U8-archive-upload-times-out.md).
