# U6: `EVALSHA` fails without end

**Found by** two testers (models).

**Forwarded.** A client of one slot is never redirected, so its `SCRIPT LOAD` never reached the new primary, and each forwarded `EVALSHA` got `NOSCRIPT`. The forwarder now sends the source from its own
cache, with the function that the proxy uses. A transaction has each source once.

**At a new proxy.** A script without keys needs its source to find its slot. The proxy sent an unknown one to slot 0, whose primary still had it and refused its keys. That error made no library load the
script again. The proxy now answers `NOSCRIPT` itself.

**Cost.** Each forwarded call carried its script. A tester measured 6.4 s instead of 0.35 s for 8,000 calls of a script of 200 kB. A plain call now carries it [only after a refusal](../cost-of-the-0.5.0-fixes.md#scripts-pops-and-deadlines).

**Tests.** `forwarding::forwarded_script_runs_at_a_primary_that_lacks_it` in the simulator, and `new_proxy_asks_for_the_source_of_a_script_without_keys`.
