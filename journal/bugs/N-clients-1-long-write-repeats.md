# Large reads through the proxy made a long write execute again and again

- **Found by** a tester (a model): a script of 0.4 s ran up to 38 times beside reads of 8 MB, and ended as `UNCERTAIN`.
- **Cause:** `resume_request` parked a request whose job had finished if its connection had unsent replies. That dropped its ticket, and with it the result.
- **Fix:** a long request waits for its connection's output only before it starts.
- **Test:** `unsent_replies_do_not_repeat_a_long_write`.
- **Cost:** a connection can exceed its output limit by one reply per partition. A long read still loses its result if half of all client buffers are in use.
