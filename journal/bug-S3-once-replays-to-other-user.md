# `RKV.ONCE` repeated another user's script reply

- **Found by** a tester (a model).
- **Symptom:** a user with key prefixes repeated another user's key, request id and script, and got data outside its prefixes.
- **Cause:** the record was bound to no caller.
- **Fix:** the digest of a script covers the caller's key prefixes. It is a SHA-1 behind a marker: the first attempt only mixed them into
  the 64-bit XXH3, which is invertible for short arguments, so a caller could have chosen a permitted command with the same digest. Records
  of earlier releases are still repeated.
- **Tests:** `once_repeats_the_reply_of_a_script_only_to_a_caller_with_the_same_key_prefixes`,
  `once_repeats_a_script_record_whose_digest_covers_the_plain_arguments`.
- **Cost:** 20 more bytes per record of a script. A primary of the previous release answers the retry of a new record with "a different
  command", and does not apply it again.

## Other commands

A command with a key other than that of its record now has the SHA-1 too, so a caller gets its reply only by naming all its keys, which are checked against the prefixes.
No collision was constructed. A command on the record's key alone keeps the short digest, because every caller that reaches the record may read that key.

- **Rejected:** the user's name in the digest. A retry must succeed after the documented change of a password, which moves the application to a second user.
- **Tests:** `command_with_another_key_than_that_of_its_record_has_a_long_digest`, `once_repeats_a_record_of_an_earlier_release_for_a_command_with_another_key`.
- **Cost:** as for scripts.
