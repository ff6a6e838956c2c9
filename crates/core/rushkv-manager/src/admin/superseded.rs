//! The superseded replicas that the servers have reported.

use rushkv_types::StoreId;

use super::SupersededStatus;
use crate::view::ClusterView;

/// Describes the superseded replicas of all stores that are not gone, by partition.
pub(super) fn list_superseded(view: &ClusterView) -> Vec<SupersededStatus> {
    let stores = view.stores.iter().filter(|(store, _)| view.state.map.get_current_member(**store).is_some());
    let statuses = stores.flat_map(|(&store, store_view)| {
        store_view.superseded.iter().map(move |replica| SupersededStatus {
            id: format!("{store}-{}", replica.id.0),
            server: view.state.get_address(store).to_owned(),
            partition: replica.partition,
            reason: replica.reason,
            log_start: replica.log_start,
            last_version: replica.last_entry.version,
            last_epoch: replica.last_entry.epoch,
            is_unconfirmed: replica.is_unconfirmed,
        })
    });
    let mut statuses: Vec<_> = statuses.collect();
    statuses.sort_by_key(|status| status.partition);
    statuses
}

/// Returns a warning if any of `statuses` may hold acknowledged writes.
pub(super) fn describe_superseded(statuses: &[SupersededStatus]) -> Option<String> {
    let count = statuses.iter().filter(|status| !status.is_unconfirmed).count();
    (count > 0).then(|| {
        format!(
            "{count} superseded replicas may hold writes that the cluster lacks; export and discard them with `rushkv \
             admin superseded`"
        )
    })
}

/// Fails if the running `store` has a superseded replica that its removal would make unreachable.
pub(super) fn check_removal(view: &ClusterView, store: StoreId) -> Result<(), String> {
    let store_view = &view.stores[&store];
    match store_view.superseded.iter().filter(|replica| store_view.is_up && !replica.is_unconfirmed).count() {
        0 => Ok(()),
        count => Err(format!(
            "server {} has {count} superseded replicas; export and discard them with `rushkv admin superseded` first",
            view.state.get_address(store)
        )),
    }
}
