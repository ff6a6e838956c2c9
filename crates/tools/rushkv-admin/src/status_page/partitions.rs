//! The grid of all partitions, and the page `/partitions`, which lists a selection of them.

use maud::{Markup, html};
use rushkv_cli_support::size::format_bytes;
use rushkv_manager::admin::{PartitionHealth, PartitionStatus};
use rushkv_types::get_slot_range;

use super::document::{format_count, render_commands, render_page};
use super::{Query, Snapshot};

/// The class and the name of each state.
const STATES: [(&str, &str); 7] = [
    ("good", "healthy"),
    ("moving", "changing"),
    ("warning", "degraded"),
    ("critical", "single copy"),
    ("bad", "not serving"),
    ("critical", "full disk"),
    ("warning", "unknown"),
];

/// Returns the element of [`STATES`] for `partition`.
pub fn get_state(partition: &PartitionStatus) -> (&'static str, &'static str) {
    STATES[match partition.get_health() {
        PartitionHealth::Unavailable if partition.is_service_unknown => 6,
        PartitionHealth::Unavailable => 4,
        _ if partition.has_full_disk && !partition.has_single_copy() => 5,
        PartitionHealth::Healthy => usize::from(!partition.copies.is_empty()),
        PartitionHealth::Changing => 1,
        PartitionHealth::Degraded => 2 + usize::from(partition.has_single_copy()),
    }]
}

pub fn render_partition_grid(partitions: &[PartitionStatus]) -> Markup {
    html! {
        section #partitions {
            h2 { "Partitions" }
            p.badges {
                @for state in STATES {
                    @let count = partitions.iter().filter(|partition| get_state(partition) == state).count();
                    @let url = Query { state: Some(state.1.to_owned()), ..Query::default() }.format_url("/partitions");
                    a class={ "badge " (if count > 0 { state.0 } else { "empty" }) } href=(url) {
                        (format_count(count as u64)) " " (state.1)
                    } " "
                }
            }
            div.grid.dense[partitions.len() > 4096] {
                @for partition in partitions {
                    @let (class, state) = get_state(partition);
                    i class=(class) title={ "Partition " (partition.id) ": " (state) ", primary " (partition.primary) } {}
                }
            }
        }
    }
}

pub fn render_partition_list(snapshot: &Snapshot, query: &Query) -> String {
    let partitions = &snapshot.status.partitions;
    let problem =
        query.like.map(|id| partitions.get(id.to_index()).and_then(|partition| partition.problem.as_ref()));
    let is_selected = |partition: &&PartitionStatus| {
        query.state.as_ref().is_none_or(|state| get_state(partition).1 == state)
            && query.server.as_ref().is_none_or(|server| {
                partition.primary == *server
                    || partition.backups.contains(server)
                    || partition.missing_members.contains(server)
            })
            && problem.is_none_or(|problem| problem.is_some() && partition.problem.as_ref() == problem)
    };
    let selected: Vec<_> = partitions.iter().filter(is_selected).collect();
    let body = html! {
        section #partition-list {
            h2 {
                (format_count(selected.len() as u64)) " of " (format_count(partitions.len() as u64)) " partitions"
                @if let Some(state) = &query.state { ": " (state) }
                @if let Some(server) = &query.server { " on " (server) }
            }
            @if let Some(Some(problem)) = problem { p { (render_commands(problem)) } }
            div.scrolling { table {
                thead { tr {
                    th.number { "Partition" } th { "State" } th.number { "Slots" } th { "Primary" } th { "Backups" }
                    th.number { "Ops/s" } th.number { "Size" } @if problem.is_none() { th { "Problem" } }
                } }
                tbody { @for partition in selected { tr {
                    @let ((class, state), slots) = (get_state(partition), get_slot_range(partition.id, partitions.len() as u32));
                    td.number { (partition.id) } td.name { span class={ "badge " (class) } { (state) } }
                    td.number { (slots.start) "-" (slots.end - 1) }
                    td.name { (partition.primary) } td.unbroken { (partition.backups.join(", ")) }
                    td.number { (format_count(partition.operation_rate + partition.backup_read_rate)) } td.number { (format_bytes(partition.size_bytes)) }
                    @if problem.is_none() { td.problem { (render_commands(partition.problem.as_deref().unwrap_or_default())) } }
                } } }
            } }
        }
    };
    render_page(snapshot, false, &body)
}
