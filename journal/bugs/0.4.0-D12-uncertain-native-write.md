# Another process passes an uncertain write of the proxy or the native client

- **Found by** two testers (models), with two proxies, and with a program that replaces its `Client`. A later write was overwritten, and a later read showed the write as absent.
- **Cause:** the fence existed only in the process that had sent the write.
- **Fix:** each write has a deadline on the primary's monotonic clock. It does not start later, and from then on reads wait for it if it is logged. `../write-fence.md` has the options, the costs and the limits.
- **Tests:** `uncertain_native_write_does_not_take_effect_after_a_write_of_another_client`, `read_of_another_client_waits_for_a_logged_uncertain_native_write`, and the planted bug `native_write_has_no_deadline`.
- **Cost:** two new frames, which need feature version 2.
