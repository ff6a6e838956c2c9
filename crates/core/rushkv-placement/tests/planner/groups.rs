//! Placement groups bound the peers of each store.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_placement::Availability;
use rushkv_types::{StoreId, StoreState};

use crate::fleet::{Fleet, Totals};
use crate::{assign_zipf_load, count_shared_domains};

const GROUP_SIZE: usize = 9;

/// Returns the number of peers of each store that has a replica, in increasing order.
fn list_peer_counts(fleet: &Fleet) -> Vec<usize> {
    let mut peers = BTreeMap::<StoreId, BTreeSet<StoreId>>::new();
    for targets in fleet.map.partitions.iter().map(|configuration| &configuration.targets) {
        targets.iter().for_each(|store| peers.entry(*store).or_default().extend(targets));
    }
    let mut counts: Vec<_> = peers.values().map(|peers| peers.len() - 1).collect();
    counts.sort_unstable();
    counts
}

fn describe_fleet(name: &str, fleet: &Fleet, totals: &Totals) {
    let (peers, store_totals) = (list_peer_counts(fleet), fleet.list_totals());
    let copysets: BTreeSet<BTreeSet<_>> = fleet.map.partitions.iter().map(|configuration| configuration.targets.iter().collect()).collect();
    let hottest_rate = fleet.loads.iter().map(|load| load.operation_rate).max().unwrap();
    let mean_rate = fleet.loads.iter().map(|load| load.operation_rate).sum::<u64>() / store_totals.len() as u64;
    println!(
        "size {}, {name}: {} copies in {} rounds, {} swaps; peers median {} max {}; {} copysets; replicas {} to {}; primaries {} to {}; busiest {}% of the bound",
        fleet.group_size.min(fleet.stores.len()),
        totals.copy_count,
        totals.round_count,
        totals.swap_count,
        peers[peers.len() / 2],
        peers[peers.len() - 1],
        copysets.len(),
        store_totals.iter().map(|total| total.1).min().unwrap(),
        store_totals.iter().map(|total| total.1).max().unwrap(),
        store_totals.iter().map(|total| total.0).min().unwrap(),
        store_totals.iter().map(|total| total.0).max().unwrap(),
        100 * store_totals.iter().map(|total| total.2).max().unwrap() / hottest_rate.max(mean_rate).max(1),
    );
}

#[test]
#[ignore = "prints a measurement"]
fn measure_group_sizes() {
    for group_size in [usize::MAX, 12, 9, 6] {
        let mut initial = Fleet::with_groups(1, (300, 2048), (3, 1), group_size);
        assign_zipf_load(&mut initial, 850_000.0, 0.0);
        let run_case = |name: &str, change: &dyn Fn(&mut Fleet) -> Totals| {
            let mut fleet = initial.clone();
            let totals = change(&mut fleet);
            describe_fleet(name, &fleet, &totals);
        };
        run_case("new", &Fleet::run_until_settled);
        for batch_size in [30, 3, 1] {
            run_case(&format!("30 join in batches of {batch_size}"), &|fleet| add_in_batches(fleet, 30, batch_size));
        }
        run_case("one is lost", &|fleet| lose_store(fleet, 0));
        run_case("one is lost and later replaced", &|fleet| {
            let totals = lose_store(fleet, 0);
            fleet.add_stores(1);
            totals + fleet.run_until_settled()
        });
        run_case("one is removed", &|fleet| {
            fleet.map.stores.get_mut(&fleet.stores[0]).unwrap().state = StoreState::Removed;
            fleet.run_until_settled()
        });
        for exponent in [0.2, 0.3, 0.4, 0.6, 0.99] {
            run_case(&format!("Zipf {exponent}"), &|fleet| {
                assign_zipf_load(fleet, 850_000.0, exponent);
                fleet.run_until_settled()
            });
        }
        run_case("from one group", &|fleet| {
            *fleet = Fleet { group_size, loads: fleet.loads.clone(), ..Fleet::new(1, 300, 2048, 3, 1) };
            fleet.run_until_settled()
        });
        run_case("without the stored groups", &|fleet| {
            fleet.groups.clear();
            fleet.run_until_settled()
        });
    }
}

fn add_in_batches(fleet: &mut Fleet, store_count: usize, batch_size: usize) -> Totals {
    (0..store_count / batch_size).fold(Totals::default(), |totals, _| {
        fleet.add_stores(batch_size);
        totals + fleet.run_until_settled()
    })
}

fn lose_store(fleet: &mut Fleet, index: usize) -> Totals {
    fleet.availability.insert(fleet.stores[index], Availability::Lost);
    fleet.run_until_settled()
}
