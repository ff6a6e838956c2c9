# The proxy recorded a lost watch only after it had closed the connection

- **Found by** a developer (a model): `watch_of_another_user_causes_a_refusal_only_after_its_loss` failed in 1 of 8 runs of all real-process tests with 32 threads.
- **Symptom:** a client saw the end of its watching connection, reconnected as another user, and its transaction was applied without the watch.
- **Cause:** `serve_connection` dropped the session, and so recorded the loss, after the socket's shutdown and linger. Another thread could serve the reconnect before that.
  A delay of 100 ms at that point gave the same failure in 3 of 3 runs. A first guess, that the server computed the watch's age from an old clock reading, was wrong: it reads the clock for each event.
- **Fix:** the session is dropped before the socket, after an error too. With the same delay, 3 of 3 runs pass.
- **Test:** `watch_is_lost_before_its_client_sees_the_end_of_the_connection`, which failed 3 of 3 runs without the fix and needs no delay.
- **Cost:** none.
- **Review** by a tester (a model): after a protocol error or an HTTP line, 400 of 400 such transactions were applied before the fix, and 0 of 800 after it.
  By reading, an aborted task still closed the socket first, so the fields were reordered; that window was never reproduced and has no test.
  Another proxy learns of the loss asynchronously, and missed 0 of 600.
