//! The superseded replicas that the servers have reported.

use std::collections::BTreeMap;

use rushkv_types::StoreId;

use super::SupersededStatus;
use crate::history::join_addresses;
use crate::state::KeptData;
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

/// Returns the number of superseded replicas of `store` that may hold acknowledged writes.
fn count_superseded(view: &ClusterView, kept_data: &BTreeMap<StoreId, KeptData>, store: StoreId) -> usize {
    let reported_count =
        view.stores[&store].superseded.iter().filter(|replica| !replica.is_unconfirmed).count();
    reported_count.max(kept_data.get(&store).map_or(0, |data| data.superseded_count as usize))
}

/// Returns the end of a message that explains why `admin superseded` omits replicas of running `stores`, if it does.
fn describe_unlisted(
    view: &ClusterView,
    kept_data: &BTreeMap<StoreId, KeptData>,
    stores: &[StoreId],
) -> &'static str {
    let has_unlisted = |store: &StoreId| {
        view.stores[store].is_up
            && count_superseded(view, kept_data, *store) > count_superseded(view, &BTreeMap::new(), *store)
    };
    match stores.iter().any(has_unlisted) {
        true => ". It lists a replica only once its partition has been copied again",
        false => "",
    }
}

/// Returns the number of pops with undelivered items that `store` has last reported.
pub(super) fn count_returns(
    view: &ClusterView,
    kept_data: &BTreeMap<StoreId, KeptData>,
    store: StoreId,
) -> u32 {
    let reported_count = view.stores.get(&store).and_then(|store_view| store_view.return_count);
    reported_count.unwrap_or_else(|| kept_data.get(&store).map_or(0, |data| data.return_count))
}

/// Returns a warning if a server has popped items that no primary has accepted.
pub(super) fn describe_returns(view: &ClusterView) -> Option<String> {
    let kept_data = view.state.get_kept_data();
    let stores =
        view.state.map.iter_current_stores().filter(|&store| count_returns(view, &kept_data, store) > 0);
    let addresses = join_addresses(stores.map(|store| view.state.get_address(store)));
    (!addresses.is_empty()).then(|| {
        format!(
            "these servers have undelivered items of pops, which `RKV.RETURNS LIST` shows there: {addresses}. Do not roll back \
             or delete them until those have returned"
        )
    })
}

/// Returns a warning if any superseded replica may hold acknowledged writes.
pub(super) fn describe_superseded(view: &ClusterView) -> Option<String> {
    let kept_data = view.state.get_kept_data();
    let counts =
        view.state.map.iter_current_stores().map(|store| (store, count_superseded(view, &kept_data, store)));
    let (stores, counts): (Vec<_>, Vec<_>) = counts.filter(|(_, count)| *count > 0).unzip();
    (!stores.is_empty()).then(|| {
        format!(
            "{} superseded replicas may hold writes that the cluster lacks, on {}; export and discard them with `rushkv \
             admin superseded`{}",
            counts.iter().sum::<usize>(),
            join_addresses(stores.iter().map(|store| view.state.get_address(*store))),
            describe_unlisted(view, &kept_data, &stores)
        )
    })
}

/// Returns a warning if a damaged store is not emptied because it may have the only copy of some writes.
pub(super) fn describe_uncompared_stores(view: &ClusterView) -> Option<String> {
    let stores = (view.stores.iter())
        .filter(|(store, store_view)| store_view.is_quarantined && view.state.may_hold_only_copy(**store));
    let addresses = join_addresses(stores.map(|(store, _)| view.state.get_address(*store)));
    (!addresses.is_empty()).then(|| {
        format!(
            "these servers have a damaged table, and may hold writes that the cluster lacks, so they are not emptied: \
             {addresses}. To keep those writes, mount any missing volume, delete the file log/damaged (rename it to \
             log/salvage if a table is missing or truncated) and restart. Otherwise empty the data directory"
        )
    })
}

/// Fails if `store` has superseded replicas or undelivered items that its removal would make unreachable.
/// `accept_data_loss` overrides that, except for the replicas of a running store.
pub(super) fn check_removal(
    view: &ClusterView,
    store: StoreId,
    accept_data_loss: bool,
) -> Result<(), String> {
    let kept_data = view.state.get_kept_data();
    let count = count_superseded(view, &kept_data, store);
    let (address, is_up) = (view.state.get_address(store), view.stores[&store].is_up);
    let return_count = count_returns(view, &kept_data, store);
    match count {
        0 if return_count > 0 && !accept_data_loss => Err(format!(
            "server {address} has the only copy of the undelivered items of {return_count} pops; let it run until they have \
             returned, or add --accept-data-loss if its disk is lost"
        )),
        0 => Ok(()),
        _ if is_up => Err(format!(
            "server {address} has {count} superseded replicas; export and discard them with `rushkv admin superseded` first{}",
            describe_unlisted(view, &kept_data, &[store])
        )),
        _ if accept_data_loss => Ok(()),
        _ => Err(format!(
            "server {address} has {count} superseded replicas; start it and export them with `rushkv admin superseded`, \
             or add --accept-data-loss if its disk is lost"
        )),
    }
}
