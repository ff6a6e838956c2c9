# N-tools-5: a live import replayed commands whose result differs from the source's

**Found by** a tester (a model) with a differential run. After `ZREMRANGEBYLEX` on members with different scores, the cut-over failed, or exited with 0 and wrong
members if `--skip-final-verification` was set.

**Cause.** `find_effect` replayed the writes that docs/reference/commands.md lists as differing from Valkey. **Fix:** the keys of `ZREMRANGEBYLEX` and `ZRANGESTORE` are copied.
The other listed differences concern replies only, or arrive as `SREM`. **Test:** `follows_a_flush_and_deadlines_that_pass_during_its_lag` now has both commands, and skips
the final verification. **Cost:** a copy of the whole key after each.
