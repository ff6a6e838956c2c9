//! The metrics of a manager. The leader also describes the whole cluster, from the same status as `admin status`.

use rushkv_manager::Manager;
use rushkv_manager::admin::{ClusterStatus, PartitionHealth};
use rushkv_metrics::Report;

/// The states that always have a series, so that an alert on them sees 0 and not a gap.
const SERVER_STATES: [&str; 5] = ["up", "down", "unfit", "draining", "drained"];

/// Adds the readiness and the metrics of `manager` to `report`.
pub fn describe_manager(manager: &mut Manager, report: &mut Report) {
    report.is_ready = manager.is_voting();
    report.add_gauge("manager_is_leader", "1 on the Raft leader.", manager.is_leader());
    if let Some(build_status) = manager.prepare_status() {
        report.defer_metrics(move |report| describe_cluster(&build_status(), report));
    }
}

fn describe_cluster(status: &ClusterStatus, report: &mut Report) {
    let ClusterStatus { partitions, servers, managers, counters, .. } = status;
    let single_copy_count = partitions.iter().filter(|partition| partition.has_single_copy()).count();
    let down_manager_count =
        managers.iter().filter(|manager| matches!(&*manager.state, "down" | "stalled")).count();
    for (name, help, count) in [
        ("cluster_partitions", "All partitions.", partitions.len()),
        (
            "cluster_unavailable_partitions",
            "Partitions that do not serve.",
            status.count_partitions(PartitionHealth::Unavailable),
        ),
        (
            "cluster_degraded_partitions",
            "Partitions that serve, but lack a copy or whose copies differ.",
            status.count_partitions(PartitionHealth::Degraded),
        ),
        (
            "cluster_single_copy_partitions",
            "Partitions whose data only one working server holds.",
            single_copy_count,
        ),
        ("cluster_managers", "The size of the manager group.", managers.len()),
        ("cluster_down_managers", "Managers that do not answer the leader.", down_manager_count),
    ] {
        report.add_gauge(name, help, count);
    }
    for state in SERVER_STATES {
        let count = servers.iter().filter(|server| server.state == state).count();
        report.add_labeled_gauge("cluster_servers", "Servers, by state.", &[("state", state)], count);
    }
    let copies = status.sum_copies();
    for (name, help, value) in [
        (
            "cluster_pending_moves",
            "Copies and role swaps that are in progress or planned.",
            status.pending_moves,
        ),
        ("cluster_copies", "Snapshot copies in progress.", copies.count),
        ("cluster_copy_sent_bytes", "The bytes that the copies in progress have sent.", copies.sent_bytes),
        ("cluster_copy_size_bytes", "The approximate size of the copies in progress.", copies.size_bytes),
    ] {
        report.add_gauge(name, help, value);
    }
    for (change, count) in [
        ("eviction", counters.evictions),
        ("failover", counters.failovers),
        ("role_swap", counters.role_swaps),
        ("copy", counters.copies),
    ] {
        let help = "Changes of partitions since the creation of the cluster.";
        report.add_labeled_counter("cluster_changes", help, &[("change", change)], count);
    }
}
