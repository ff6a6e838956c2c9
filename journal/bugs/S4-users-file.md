# S4: a truncated `users.toml` gave its last user all keys

**Found by** a tester (a model). **Cause:** `key_prefixes` is optional, and was written last.

**Fix.** The required `role` is written last, so an entry that is cut anywhere is invalid. A name that occurs twice is refused, and so is an empty `--key-prefix`.
The format is unchanged. A user count or an end marker would also detect missing entries, but would break the documented removal of a user with an editor, and a missing entry grants nothing.
A file of an earlier release keeps its order until the next `add-user` rewrites it, and an empty prefix in it stays valid, because stored files must open.

**Test:** `damaged_users_file_grants_no_further_access`. **Cost:** none.
