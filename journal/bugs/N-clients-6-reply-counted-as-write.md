# Through the proxy, the reply of a write counted as written data

- **Found by** a tester (a model).
- **Symptom:** `LRANGE` and `DEL` in a transaction, with a reply of 52 MB, were refused as a write above 48 MiB. They worked directly.
- **Cause:** `run_enveloped_body` checked the size of the mutations again after it had added the session record, which holds the reply.
- **Fix:** the record is not counted. Large entries are logged in fragments, so no format limit is near.
- **Test:** `envelope_does_not_lower_the_limit_of_a_reply`.
- **Cost:** the largest entry grows from 48 to 112 MiB, which replicas hold in memory until their next checkpoint.
- **Open, without an attempt:** such a transaction took a server with `--memory 256MiB` to 867 MB. See `known_issue_transaction_with_a_large_reply_and_large_writes_fits_the_memory`.
