# L18: concurrent `credentials add-user` commands lost users

**Found by** a tester (a model): 5 to 7 of 20 users were missing. **Cause:** each command read `users.toml` and replaced it, without a lock.

**Fix.** `create` and `add-user` hold `flock` on the directory, and sync it after each rename. **Test:** `concurrent_additions_keep_every_user`. **Cost:** none.
