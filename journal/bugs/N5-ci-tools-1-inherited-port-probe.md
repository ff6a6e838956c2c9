# N5-ci-tools-1: a port probe of the test harness could block a node's port

- **Found by** a model, from the code. No test was seen to fail.
- **Cause:** `reserve_ports` probed each port with a listener. A child that another thread forks at that moment keeps the listener until its `exec`, and a node cannot bind the port meanwhile.
- **Fix:** the probe binds with `SO_REUSEADDR` and does not listen. It still detects a listener.
- **Test:** `port_probe_detects_a_listener_and_does_not_prevent_one`.

## Review

By a model that did not write the change. **The harness was wrong.** No assertion depends on the change.
