//! Scripted schedules for the known hazards of primary-backup replication, and for the rules of membership and
//! restart. `README.md` in this directory maps each hazard and rule to its script.
//!
//! A script steers a simulated cluster into one situation, and asserts that the situation arose. All oracles run
//! throughout, and each script ends with the availability, convergence and history checks of a swarm run.

mod archive;
mod backup_reads;
mod blocking;
mod catch_up;
mod clients;
mod clocks;
mod cluster_scans;
mod cluster_status;
mod disks;
mod engine_stalls;
mod feed;
mod fences;
mod flow_control;
mod forwarding;
mod harness;
mod held_reads;
mod histories;
mod inactive_partitions;
mod isolation;
mod known_issues;
mod large_writes;
mod late_writes;
mod leases;
mod load_reports;
mod log_replicas;
mod lost_watches;
mod manager_outages;
mod manager_rebuild;
mod map_distribution;
mod membership;
mod networks;
mod overload;
mod parsing_jobs;
mod placement_groups;
mod probes;
mod pubsub;
mod reconciliation;
mod reply_timeouts;
mod restart;
mod rollback;
mod sessions;
mod shared_connections;
mod shutdown;
mod stalls;
mod status_advice;
mod stop_order;
mod streams;
mod superseded;
mod suspicions;
mod upgrades;
mod watches;
mod write_fence;
