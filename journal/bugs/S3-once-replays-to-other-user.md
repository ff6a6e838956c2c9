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

## Review: guards replace the long digest in the record

A reviewer (a model) found three defects. None applied a write twice.

1. A retry with a short digest was compared with only 8 bytes of a long one, which are the constant marker. A `SET` whose value is chosen for that digest got another user's reply.
2. A change of a user's key prefixes, even an added one, made the retry of a script fail with "a different command".
3. A primary of 0.2.0 gave the same answer for every record with a long digest.

- **Fix:** the record has the format of 0.2.0 again. A second hidden key, the guard, holds the long digest and the common prefixes of the keys that the script used.
  A retry needs permission for those, and is otherwise told that the request has been executed. Records with a long digest are still read, and compared in full.
- **Tests:** `once_records.rs`. Its last test replaces `command_with_another_key_than_that_of_its_record_has_a_long_digest`, and
  `once_repeats_the_reply_of_a_script_only_to_a_caller_with_the_same_key_prefixes` expects the new error.
- **Cost:** one more hidden key per script or command with a second key, and one more lookup per retry. An earlier build ignores guards and writes none, so
  the protection is complete 10 minutes after the last server has been upgraded.

A second reviewer (a model) found both changed tests as strict as before. The replacement has the same four commands and checks the stored key. The other still requires a refusal
for the same caller. Both fail if no guard is written. On real processes, 300 requests got their first replies again through a rolling upgrade from 0.2.0 with a failover,
and through one from a build with long digests. Guards appeared in no backup, `SCAN`, `KEYS`, `RANDOMKEY` or `DBSIZE`, and an id was free again after 10 minutes.
