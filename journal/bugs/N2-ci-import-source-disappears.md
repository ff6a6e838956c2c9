# An import test lost its source

- **Found by** CI, once: in `fails_if_a_promoted_replica_has_forgotten_its_former_primary`, the source refused connections right after the load.
- **Likely cause:** the harness chose a port by binding and closing it, and took Valkey's pid file as proof of the bind. Valkey 9.1 writes that file even if the bind fails, which was confirmed.
  A test whose port was assigned twice thus used another test's server, until that test ended. Valkey's output was discarded, so a crash is not excluded. 60 runs did not repeat the failure.
- **Fix:** a port stays bound until the tests end, readiness comes from the server's own log, and a failed test prints that log.
- **No hole in L11:** the import exited with 1. A cut-over needs every follower to reach its source, and to check the replicas.
- **Also:** the progress line said "ready for the cut-over" throughout. From a lag of 10 s it no longer does: `stalled_follower_is_not_reported_as_ready`.
