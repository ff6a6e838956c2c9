# A new primary shows an uncertain write as absent, and the write then commits

- **Found by** a tester (a model), in 6 of 6 runs with one server down and the link between the others cut.
- **Cause:** a new primary answered any read from its own log. The former primary still had the write, and later regained its role.
- **Fix:** it answers reads that permit no backup only once every member has synced its first entry, and so has dropped what it lacks.
- **Test:** `unreconciled_primary_does_not_show_an_uncertain_write_as_absent`.
- **Cost:** those reads wait while the new primary cannot reach a member.
- **Failed attempt:** waiting for the end of the reconciliation, which includes the fence of a lease. Two tests require reads during that fence.
