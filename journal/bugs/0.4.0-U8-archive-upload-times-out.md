# The archive never caught up over a slow link

- **Found by** a tester (a model), with `archive_never_catches_up_on_slow_link`. Each upload of a backlog failed after 30 s and started again, so a server needed about 9 Mbit/s.
- **Cause:** the read timeout of `object_store` runs from the start of a request to the start of its response, and the library reports no progress of an upload.
- **Fix:** `transport.rs` is the HTTP client of every request to a bucket. It hands an upload over in chunks of 16 KiB, and fails a request only after 30 s in which no chunk has left and no part of the response has arrived.
- **Rejected:** multipart uploads, whose smallest part of 5 MiB would only lower the needed rate; and a timeout that grows with the size, which would notice a hung store minutes late.
- **Cost:** the client no longer shuffles the addresses of the endpoint itself. The last chunks count as sent once the socket has them.
- **Tests:** `upload_that_advances_outlasts_the_timeout`, which was an expected failure, and `upload_without_progress_times_out`.
