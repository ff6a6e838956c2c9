# A live import weakened `WAIT` and `min-replicas-to-write` of its source

**Found by** a tester (a model), by reading the guide. A write could be acknowledged with one real replica fewer than the application had demanded, and a failover of the source would lose it.

**Cause.** The import acknowledged what RushKV had applied, although it cannot replace the source. The source also counts every replica that has recently answered as good.

**Fix.** It acknowledges offset 0, which also replaces the special case for `FAILOVER`. It checks the source's good replicas before it connects and every second, and fails and disconnects if
only its own presence would meet `min-replicas-to-write`. If `CONFIG` is refused, it requires as many as there were at its start.

**Rejected.** Not answering: the source counts a new replica for `min-replicas-max-lag` anyway, and drops a silent one after 60 s.

**Tests.** `acknowledges_no_write_to_wait` and `fails_instead_of_replacing_a_replica_that_writes_require` in `tests/import/source_faults.rs`.

**Cost.** Such an import must be repeated. For about a second after the loss of a replica, the source still counts the import, as it counts a silent replica for ten.
