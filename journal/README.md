# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. It describes the code of its time; [the docs](../README.md#documentation) describe the present.
[`bugs/`](bugs) has one report per bug.

## Replication and recovery

- [The fence rule and short leases](leases.md)
- [Membership, restart and reconciliation](membership.md)
- [Log replicas](log-replicas.md)
- [What proves that a recovery loses nothing](recovery-evidence.md)
- [Histories have identities](history-identities.md)
- [Which long waits safety needs](necessary-waits.md)
- [Superseded replicas](superseded-replicas.md)
- [Repairing a damaged table](damaged-tables.md)
- [An address is not an identity](identity.md)
- [The cost of changing a primary](role-changes.md)
- [Restarts under load](restarts-under-load.md)
- [Review of withdrawn proposals](withdrawal-review.md)
- [Which losses are impossible to prevent](fault-model-review.md)
- [The last check of the promises of 0.5.0](last-check-of-the-promises.md)
- [One fence for uncertain and abandoned writes](write-fence.md)
- [What the fixes of 0.5.0 cost](cost-of-the-0.5.0-fixes.md)
- [The feature version](feature-version.md)
- [The wall time is a range](wall-clock.md)
- [A doubtful expiry gives a delay or an error](doubtful-expiry.md)
- [A restore reuses no version](versions-after-a-restore.md)
- [Continuing from an incomplete history](incomplete-histories.md)

## Failure detection and overload

- [One classifier, one backoff and one policy](failure-detection.md)
- [When to evict a member](eviction.md)
- [Timeouts on machines that stall](timeouts.md)
- [One server's timeout counts for all](shared-suspicion.md)
- [Gray failures and congested networks](gray-failures.md)
- [Short leases on real machines](outage-measurements.md)
- [Shedding load](overload.md)
- [Isolation between clients](client-isolation.md)
- [Request scheduling in the server](request-scheduling.md)
- [Long requests](long-requests.md)
- [Probes follow the traffic](probes.md)
- [Slow servers lose their roles](slow-servers.md)
- [Admission by queue delay](admission.md)
- [A backlog after a fault, and the client's own traffic](backlog-or-surge.md)
- [Serving the usual demand before a surge](usual-demand.md)
- [Where the time goes in a surge](surge-stages.md)
- [Shedding that spares bounded loads](bounded-loads.md)

## Managers and placement

- [Manager membership takes effect when it is appended](manager-membership.md)
- [Managers with old or empty disks](manager-old-disks.md)
- [Rebuilding the managers' state from the servers](manager-rebuild.md)
- [What the managers cost](manager-cost.md)
- [The planner](planner.md)
- [Placement groups](placement-groups.md)
- [The pace of copies and role swaps](copy-pacing.md)
- [The copy pipeline](copy-pipeline.md)
- [Distribution of the map](map-distribution.md)
- [The removal of a manager is announced first](removal-announcement.md)

## Storage

- [The log's format and write path](log-format.md)
- [Applying writes late, in checkpoints](write-behind.md)
- [Engine writes: table ingestion](engine-writes.md)
- [The shape of compaction](compaction-shape.md)
- [Compaction debt and write overload](compaction-debt.md)
- [The object cache](object-cache.md)
- [The cost of a load](cold-reads.md)
- [Loads without RocksDB's iterators](table-reader.md)
- [Tables without RocksDB's builder and iterators](table-builder.md)
- [Large collections on a cold cache](member-filters.md)
- [Deleting many small hashes exceeded the memory limit](range-deletions.md)
- [The share of the expiry sweep](expiry-sweep.md)
- [A reserve of disk space](disk-space.md)
- [Resident memory](resident-memory.md)

## Speed

- [Throughput at the peak rate](throughput.md)
- [The event loop and the peer transport](event-loop.md)
- [What a request costs a machine](packets-and-syncs.md)
- [Pacing the frames between two servers](frame-pacing.md)
- [A core for a busy event loop](core-reservation.md)
- [The priority of background work](background-priority.md)
- [Reads at backups](backup-reads.md)
- [Hedging reads](hedging.md)
- [Hot keys](hot-keys.md)
- [The comparison with the baseline and with Valkey](baseline.md)
- [The performance of earlier builds](earlier-performance.md)
- [The cost of the rules against losses](cost-of-closing-the-losses.md)
- [The cost of the fixes from 5cd07a2 to 45209df](cost-of-the-last-fixes.md)
- [The cost of the fixes from 7235ef7 to 5cd07a2](cost-of-the-later-fixes.md)
- [Running on separate machines](fleet.md)
- [Where the time goes](where-the-time-goes.md)
- [The speed of 0.5.0](speed-of-0.5.0.md)
- [Executing a read on arrival](held-reads.md)
- [The hot path of cached operations](cached-hot-path.md)
- [The cache misses of a cached request](cache-misses.md)
- [The round trip of a write with a TTL](ttl-round-trip.md)
- [I/O threads](io-threads.md)
- [Loads from the device](device-reads.md)

## Commands and clients

- [Data model and command execution](data-model.md)
- [Lists and blocking commands](lists.md)
- [Lua scripts](scripts.md)
- [Every Lua library function exists](lua-library-functions.md)
- [One session layer for the server and the proxy](session-layer.md)
- [The native protocol and client](native-client.md)
- [The proxy](proxy.md)
- [Pipelining and memory in the proxy](proxy-pipelining.md)
- [Forwarding after a planned change of primary](forwarding.md)
- [Answering before a library sends a write again](reply-timeout.md)
- [Late writes and half-closed connections](late-writes.md)
- [Clients that leave, and processes that stop](clients-that-leave.md)
- [Watches are logged records](watch-records.md)
- [Scans of all servers while primaries move](cluster-scans.md)
- [A scan, count or flush is complete, or it fails](complete-scans.md)
- [The health in `CLUSTER` replies](cluster-status.md)
- [Showing backups to Redis clients](stock-backup-reads.md)
- [Streams](streams.md)
- [Pub/sub](pub-sub.md)
- [Deadlines of hash fields](field-expiry.md)
- [Scripts that declare no key](keyless-scripts.md)
- [Counts and ranks of large sorted sets](range-counts.md)
- [Whether a popped item may return](returned-items.md)
- [Receipts of blocking pops](pop-receipts.md)

## Operations

- [Backup](backup.md)
- [Import from Redis, `DUMP` and `RESTORE`](import.md)
- [Monitoring](monitoring.md)
- [Names and credentials that fail late](name-resolution.md)
- [Change feed](change-feed.md)
- [Continuous backup and restore to a point in time](continuous-backup.md)
- [Restores that can be interrupted, repeated and run side by side](restore-runs.md)
- [Standby cluster](standby.md)
- [A promotion cannot stop an isolated cluster](isolated-former-cluster.md)

## Structure and tests

- [Crates by layer](crate-layers.md)
- [The boundary between state machines and drivers](driver-interface.md)
- [Simulator design](simulator-design.md)
- [What the simulator found](simulator-findings.md)
- [Fault sequences, and the operator in the swarm](fault-sequences.md)
- [Simulating the fleet](fleet-simulation.md)
- [An exhaustive model of the final replication rules](protocol-model.md)
- [The history checker](history-checker.md)
- [Independent audit](audit.md)
- [Faults on real processes](chaos.md)
- [One harness for real clusters](test-harnesses.md)
- [The duration of CI](ci-duration.md)
- [The load generator](load-generator.md)
- [The workload generator](workload-generator.md)
