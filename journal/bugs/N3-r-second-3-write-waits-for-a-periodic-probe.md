# N3-r-second-3: a write in a healthy cluster waited for a periodic probe

- **Found by** a reviewer (a model), on real processes. With both eviction timeouts at 60,000 ms, 0.5% of sequential `LPOP` took 0.2 to 4 s. The proxy is not involved.
- **Cause:** a write needs a lease that ended at most 40 ms before its arrival. Every frame of an active primary requests a lease, but only a probe must be answered. After an acknowledgement
  for another partition, `renew_lease` saw a request in flight, and sent no probe. The write then waited for any frame of that peer, or for the periodic probe.
- **Scope:** probes are two thirds of the timeout apart, so the default minimum of 24 ms hid the bug. The adaptive timeout can reach 120 ms, at which a simulated write took 40 ms.
- **Fix:** a request that waits for the lease probes each follower that has neither answered nor been probed since the required time, or within the last 40 ms. The conditions for serving a request are unchanged.
  None of 4,080 `LPOP` then took over 100 ms, against 22 before.
- **Test:** `write_does_not_wait_for_a_periodic_probe`.
- **Cost:** at most one further probe per peer and 40 ms while requests wait. Throughput was not measured.
