# A pipeline of unknown scripts takes one commit per call

- **Found by** a tester (a model), in an unreleased build. 3,999 `EVALSHA` after a `SCRIPT FLUSH` timed out at the proxy, instead of answering `NOSCRIPT` in 60 ms.
- **Cause:** since servers forward scripts by their digest, every batch ended before an unknown script, although only a forwarding server can supply the source.
- **Fix:** only a forwarded batch ends there. While a server forwards, such a pipeline is still slow.
- **Test:** `batch_continues_behind_an_unknown_script_unless_it_is_forwarded`.
