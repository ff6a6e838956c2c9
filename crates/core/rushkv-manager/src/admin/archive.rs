//! The warnings about the continuous backup.

use rushkv_types::server_details::ArchiveReport;

use crate::history::join_addresses;
use crate::view::ClusterView;

/// Returns a warning for the servers that are behind, one for those that have recently left a gap, and one for a suspended pruning.
pub(super) fn list_archive_warnings(view: &ClusterView) -> impl Iterator<Item = String> {
    let reports: Vec<(&str, &ArchiveReport)> = (view.stores.iter())
        .filter_map(|(id, store)| Some((view.state.get_address(*id), store.archive_report.as_deref()?)))
        .collect();
    let list_servers = |is_match: fn(&ArchiveReport) -> bool| {
        join_addresses(reports.iter().filter(|(_, report)| is_match(report)).map(|(address, _)| *address))
    };
    let lag_warning = reports.iter().filter_map(|(_, report)| report.lag_s).max().map(|lag_s| {
        let servers = list_servers(|report| report.lag_s.is_some());
        let advice = match reports.iter().find_map(|(_, report)| report.error.as_ref()) {
            Some(error) => {
                format!("repair its store before the writes leave the retained log. The error is: {error}")
            }
            None => {
                "they are still uploading snapshots or a backlog, or its store does not answer".to_owned()
            }
        };
        format!("the archive is up to {lag_s} s behind on {servers}; {advice}")
    });
    let gap_warning = reports.iter().any(|(_, report)| report.has_gap).then(|| {
        format!(
            "the archive has had a gap on {} within the last hour; `rushkv admin archive status` shows the restorable times",
            list_servers(|report| report.has_gap)
        )
    });
    let pin_warning = reports.iter().any(|(_, report)| report.is_pinned).then(|| {
        "an unfinished restore suspends the pruning of the archive for up to 7 days; if it was interrupted, repeat its command"
            .to_owned()
    });
    lag_warning.into_iter().chain(gap_warning).chain(pin_warning)
}
