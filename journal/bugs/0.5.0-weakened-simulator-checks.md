# Two checks of the simulator accepted wrong results

**Found by** a reviewer (a model). Both had been relaxed to end false alarms.

| Check | What it accepted | Now | Mutation |
|---|---|---|---|
| The TTL of a returned item's key | Any TTL of 1 to 1,500 ms, or none | The ledger of receipts follows each key's deadline through the committed log. A return must set one that the key has had since the pop | A return without its deadline fails that check in `deletion_and_deadline_of_an_emptied_list_survive_a_change_of_primary`. None of 300 swarm seeds has such a return |
| The operator who empties a kept store | Whatever the managers' `may_hold_only_copy` said | The operator also needs a cause: a recovery point of that store, a forced recovery, or a diverged or superseded replica in the run | With a function that always returns true, 1 of 300 seeds fails to converge |

**Limits.** The ledger stops checking deadlines in a partition after its forced recovery, and in a standby. A run with a forced recovery or a divergence excuses every kept store.
