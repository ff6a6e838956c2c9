# `RKV.ONCE` repeated another user's script reply

- **Found by** a tester (a model).
- **Symptom:** a user with key prefixes repeated another user's key, request id and script, and got data outside its prefixes.
- **Cause:** the record was bound to no caller.
- **Fix:** the digest of a script covers the caller's key prefixes. It is a SHA-1 behind a marker: the first attempt only mixed them into
  the 64-bit XXH3, which is invertible for short arguments, so a caller could have chosen a permitted command with the same digest. Records
  of earlier releases are still repeated. Other commands keep the short digest, so that retries work during an upgrade; their keys are
  checked against the prefixes, but a forged collision would repeat one.
- **Tests:** `once_repeats_the_reply_of_a_script_only_to_a_caller_with_the_same_key_prefixes`,
  `once_repeats_a_script_record_whose_digest_covers_the_plain_arguments`.
- **Cost:** 20 more bytes per record of a script. A primary of the previous release answers the retry of a new record with "a different
  command", and does not apply it again.
