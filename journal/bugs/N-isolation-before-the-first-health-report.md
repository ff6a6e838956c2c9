# A server without any health report never counted as isolated

- **Found by** a model, as a lead in `bug-T-refused-writes-test-race.md`. A primary that was cut off just after its start kept answering `TRYAGAIN` instead of sending its clients away.
- **Cause:** the timeout of the managers' reports started with the first report.
- **Fix:** it starts with the server.
- **Test:** `primary_that_is_isolated_before_its_first_health_report_sends_clients_away`.
- **Cost:** none.
