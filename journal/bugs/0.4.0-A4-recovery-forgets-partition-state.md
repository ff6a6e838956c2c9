# A forced recovery, a salvage or a restore forgets a partition's state

- **Found by** testers (models). Versions went back or repeated, so a stale `RKV.IFVERSION` succeeded. A salvaged standby served clients. `RKV.ONCE` executed twice. A time from wrong clocks
  survived a new seeding, and expired every key with a TTL.
- **Cause:** a forced recovery continued the old log's versions. A salvage kept only the time of the state, and deleted hidden keys silently. Restores and promotions trusted the wall clock.
- **Fix:** [one rule](../incomplete-histories.md) for the versions, and one for lost records. A salvage keeps the mode and the offset, takes either from the control record or the keys if the state
  is lost, and strands a copy. The entry that empties a standby resets its time.
- **Tests:** `rushkv-store/src/tests/recoveries.rs`, `forced_recovery_reuses_no_version_and_a_later_failover_raises_none`.
- **Cost:** `RKV.ONCE` reads one more cached key, and is refused for up to 10 minutes after a restore of a recent time into another cluster. A partition that has ever been recovered reads three hidden keys
  after each failover, and its versions need 8 bytes.
- **Not covered:** a standby partition that loses both its state and its record serves clients until `replicate` reaches it.
