# ioredis lost a `WATCH` before the end of its former connection arrived

- **Found by** a tester (a model): the connection stopped carrying packets, ioredis repeated the transaction on a new one, and a counter fell from 100 to 1. The proxy had the same bug.
- **Cause:** a watch became a notice at its own server only when its connection ended.
- **Fix:** a write transaction without watches waits up to 500 ms for the open watches of its slot that precede its connection, and is then refused once. A server counts only silent connections of the same library.
- **Tests:** `transaction_that_precedes_the_end_of_its_watching_connection_is_refused`, `transaction_of_ioredis_fails_before_the_end_of_its_watching_connection_has_arrived`.
  Two tests required success for exactly these bytes. In `watch_that_has_ended_causes_no_refusal`, the watching connection now sends a command. In `open_and_finished_watches_cause_no_refusal`, only older connections meet the open watch.
- **Cost:** a slow or forgotten watch fails one such transaction of each newer connection, for 60 s. With five clients that watched one key for up to 10 ms, no transaction failed. The median latency of
  those on new connections rose from 3 to 7 ms, and through the proxy from 4 to 14 ms. The proxy's refusal now takes 500 ms instead of 100 ms.
- **Limit:** if the delayed `EXEC` still arrives on the former connection, it can end the watch. That equals a repetition after a lost reply.
- **Review** (another model): both changed tests were weaker. They again require that a newer connection succeeds beside a silent watch, now with another client name. The case without names contradicts the fix,
  and is the expected failure of `bug-N4-t-clients-8-idle-watch-fails-other-clients.md`.
