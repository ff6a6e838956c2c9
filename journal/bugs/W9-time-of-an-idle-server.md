# `TIME` stayed behind on an idle server after a stop of the monotonic clock

- **Found by** a tester (a model). A key that was set with `PXAT` at `TIME` + 4 s was gone at once.
- **Cause:** only the peers' clocks can confirm a step of the wall clock, and an idle server had no sample of them.
- **Fix:** a step makes the server probe its peers for 2 s. `TIME` is still the earliest time of the range, so it follows once the step takes effect, after 2 s.
- **Test:** `time_of_an_idle_server_follows_a_stop_of_the_monotonic_clocks`. **Cost:** those probes.
