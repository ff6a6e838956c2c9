# A failover leaves a gap after an abandoned generation

- **Found by** a tester (a model). Two pauses during a first snapshot left a later generation that nobody continued. Hours later, a new primary chose it, and found its cursor trimmed.
- **Cause:** it took the highest generation.
- **Fix:** it takes the chain with the highest version among those that its log can continue. The highest version alone would choose the old history after every rollback.
- **Test:** `new_primary_continues_the_live_generation_instead_of_an_abandoned_later_one`.
