# N4-r-store-2: a salvage used an outdated catalog after an intermittent read error

**Found by** a reviewer (a model), who failed one read of the table with the latest catalog with `EIO`.

**Symptom.** The salvage deleted that table and kept all 32 replicas, where it should have refused. No value was incorrect in that run, but nothing showed that the replicas were complete.

**Cause.** A catalog record counts as outdated if its lookup fails. That lookup used the original directory, where the second read of the table succeeded.

**Fix.** The lookups use the copy, which has no link to a lost table.

**Test.** `table_that_becomes_readable_during_a_salvage_still_counts_as_lost`.
