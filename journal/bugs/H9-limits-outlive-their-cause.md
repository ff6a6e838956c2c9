# The proxy and the native client stayed limited after the cause had gone

- **Found by** a tester (a model), with a pipeline that is sent whole before it is read, and with 600 callers that started gradually on a path of 0.5 s.
- **Cause:** a connection that moderate pressure had stopped was never woken, and its own buffers could keep the pressure moderate. The admission control took more callers at a constant latency for an overload, and its own refusals then kept the limit.
- **Fix:** such a connection checks its limits every 100 ms, and only other connections make its pressure moderate. An overload needs a growing latency, and a limit ends when it has only cost throughput for 2 s.
- **Tests:** `pipeline_of_a_client_that_does_not_read_continues_after_moderate_pressure`, `callers_that_start_gradually_on_a_slow_path_are_served`, `limit_ends_after_an_overload_on_a_slow_path`.
- **Cost:** on a path slower than `max_queue_delay`, a real overload is limited in cycles.
- **Rejected, and what remains:** Subtracting the lowest latency ever seen would fail for a slow disk, where reads stay fast. Callers that gradually saturate a server still look like an overload.
