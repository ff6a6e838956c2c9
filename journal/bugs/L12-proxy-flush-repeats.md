# `FLUSHALL` through the proxy ran again later

- **Found by** two testers (models), and recorded earlier as a limit of failovers.
- **Symptom:** a network delay of over 1 s made the proxy repeat the flush on a new connection. The first attempt arrived after the reply, and deleted newer writes.
- **Cause:** the proxy sent `RKV.PARTITION N FLUSHALL` as a read, without an envelope, and a server had no way to record one for it.
- **Fix:** the flush has an envelope. Its log entry clears the user keys and writes the session record. The payload format already allowed both.
- **Tests:** `repeated_attempt_of_a_flush_deletes_no_later_write`, `proxy_sends_a_flush_with_an_envelope`.
- **Cost:** one session record per partition and flush. A server of the previous release ignores the envelope.
