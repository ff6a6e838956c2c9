# N5-t5-core-1: repeated appends exceed the write limit (open)

- **Found by** a tester (a model). A transaction or script with 1,100 `APPEND` commands of 100 bytes to one key is refused as a write of over 48 MiB. It has no effect.
- **Cause:** each command that changes a string or its expiry logs the whole value, and superseded mutations stay in the request's buffer.
- **Not attempted:** removing superseded mutations. The overlay and the rollback of a failed command hold offsets into that buffer, and its limit also bounds the bytes that such a request copies.
- **Test:** `known_issue_each_append_of_a_transaction_counts_the_whole_string`.
