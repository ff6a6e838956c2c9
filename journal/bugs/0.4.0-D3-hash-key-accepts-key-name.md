# `--hash-key '{user:7}:inbox'` reverts all keys of the user

- **Found by** a tester (a model). The restore recreated a revoked session, and neither the preview nor the result named a key.
- **Cause:** the option took the hash key of its text, and discarded the rest.
- **Fix:** it accepts only `user:7` and `{user:7}`. The output names the target cluster, the selection and the first ten keys, and says when nothing matches.
- **Tests:** `name_of_a_key_is_no_hash_key`, `restore_of_a_hash_key_is_one_transaction_and_fails_if_a_key_is_created_meanwhile`.
