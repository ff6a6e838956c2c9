# Woken pops time out while their queue advances

- **Found by** `full_pipelines_that_wake_together_get_their_items`, which failed on eight busy cores.
- **Cause:** a proxy thread reads the long inputs behind woken pops one at a time, for at least 300 ms each. Each pop waited for 15 s at most, so about 50 clients sufficed on an idle machine too.
- **Fix:** the 15 s start again whenever another pop has finished its read.
- **Test:** `woken_pops_wait_for_memory_as_long_as_others_advance`.
