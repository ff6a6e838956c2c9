# A read of an expired key got `UNCERTAIN`

- **Found by** a tester (a model), who froze both backups.
- **Cause:** the read logs the key's deletion, and `finish_reply` took that entry for the client's write.
- **Fix:** such a read gets `TRYAGAIN`. It still waits for the commit: a null before it could be followed by the old value, from a successor whose clock is behind.
- **Test:** `read_whose_expiry_cannot_commit_gets_the_error_of_a_read`. **Cost:** none.
