# N5-t5-core-1: repeated appends exceeded the write limit

- **Found by** a tester (a model). A transaction or script with 1,100 `APPEND` commands of 100 bytes to one key was refused as a write of over 48 MiB.
- **Cause:** each command that changes a string or its expiry logs the whole value, and superseded mutations stayed in the request's buffer.
- **Fix:** once 4 MiB are superseded, they are removed between two commands. No mark points into the transaction's mutations then. Only a string
  whose key's next change is another string is removed, so each deletion still finds its key.
- **Cost:** the limit also bounded the copying. The removal is now charged as work, which moves the request to a job. There, the limits of 4 s and of a script's
  instructions end it. A write below 4 MiB is logged as before. Up to 4 MiB and the latest superseded value still count.
- **Test:** `repeated_changes_of_a_string_count_once`.
