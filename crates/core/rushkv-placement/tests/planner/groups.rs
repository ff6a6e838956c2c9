//! Placement groups bound the peers of each store.

use std::collections::{BTreeMap, BTreeSet};

use rushkv_placement::{Availability, DEFAULT_GROUP_SIZE};
use rushkv_types::{StoreId, StoreState};

use crate::fleet::{Fleet, Totals};
use crate::{assign_zipf_load, count_shared_domains};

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

fn create_full_fleet(seed: u64) -> Fleet {
    let mut fleet = Fleet::with_groups(seed, (300, 2048), (3, 1), DEFAULT_GROUP_SIZE);
    assign_zipf_load(&mut fleet, 850_000.0, 0.0);
    fleet
}

#[track_caller]
fn assert_even_and_spread(fleet: &Fleet, max_peer_count: usize) {
    // A group holds a whole number of partitions, which five zones of unequal size cannot always share evenly.
    let max_replica_spread = if fleet.zone_count == 5 { 2 } else { 1 };
    let (primary_spread, replica_spread) = fleet.compute_count_spreads();
    assert!(
        primary_spread <= 1 && replica_spread <= max_replica_spread,
        "{primary_spread}, {replica_spread}"
    );
    assert_eq!(count_shared_domains(fleet, |info| &info.host), 0);
    assert!(fleet.zone_count < 3 || count_shared_domains(fleet, |info| &info.zone) == 0);
    let peer_count = list_peer_counts(fleet).pop().unwrap();
    assert!(peer_count <= max_peer_count, "{peer_count} peers");
}

#[test]
fn new_cluster_has_few_peers_and_is_settled() {
    for (size, domains, max_peer_count) in [
        ((18, 2048), (3, 1), 6),
        ((60, 410), (3, 2), 10),
        ((300, 2048), (3, 1), 8),
        ((300, 2048), (3, 4), 8),
        ((300, 2048), (2, 1), 11),
        ((300, 2048), (1, 1), 11),
        ((1000, 16_384), (5, 4), 9),
        ((3000, 16_384), (3, 1), 8),
    ] {
        println!("{size:?}, {domains:?}");
        let mut fleet = Fleet::with_groups(1, size, domains, DEFAULT_GROUP_SIZE);
        assert_even_and_spread(&fleet, max_peer_count);
        assert_eq!(fleet.compute_plan().groups, None);
        assert_eq!(fleet.run_until_settled(), Totals::default());
    }
}

#[test]
fn cluster_below_two_groups_stores_no_assignment() {
    let mut fleet = Fleet::with_groups(1, (2 * DEFAULT_GROUP_SIZE - 1, 128), (3, 1), DEFAULT_GROUP_SIZE);
    assert!(fleet.groups.is_empty());
    fleet.add_stores(1);
    fleet.run_until_settled();
    assert_eq!(fleet.groups.values().collect::<BTreeSet<_>>().len(), 2);
    assert_even_and_spread(&fleet, 6);
}

#[test]
fn existing_cluster_converges_by_paced_copies() {
    let mut fleet = Fleet { group_size: DEFAULT_GROUP_SIZE, ..Fleet::new(1, 300, 2048, 3, 1) };
    assert!(list_peer_counts(&fleet)[0] > 30);
    let totals = fleet.run_until_settled();
    assert!(totals.max_incoming_count == 1 && totals.copy_count <= 2 * 2048, "{totals:?}");
    assert_even_and_spread(&fleet, 8);
}

#[test]
fn scale_out_keeps_the_groups() {
    for (batch_size, max_copy_count) in [(30, 559 * 11 / 10), (3, 559 * 13 / 10), (1, 559 * 2)] {
        let mut fleet = create_full_fleet(1);
        let totals = add_in_batches(&mut fleet, 30, batch_size);
        assert!(totals.max_incoming_count == 1 && totals.copy_count <= max_copy_count, "{totals:?}");
        assert_even_and_spread(&fleet, 12);
    }
}

#[test]
fn servers_that_join_zone_by_zone_fill_the_same_groups() {
    let mut fleet = create_full_fleet(1);
    for zone in 0..3 {
        fleet.add_stores(10);
        for store in &fleet.stores[300 + 10 * zone..] {
            fleet.map.stores.get_mut(store).unwrap().info.zone = zone.to_string();
        }
        fleet.run_until_settled();
    }
    assert_even_and_spread(&fleet, 10);
}

#[test]
fn replacement_takes_the_group_and_the_replicas_of_a_lost_store() {
    let mut fleet = create_full_fleet(1);
    let (group, peer_counts) = (fleet.groups[&fleet.stores[0]], list_peer_counts(&fleet));
    assert!(lose_store(&mut fleet, 0).copy_count <= 21);
    assert!(fleet.compute_count_spreads().1 <= 1, "the repair crowds no store");
    fleet.add_stores(1);
    assert!(fleet.run_until_settled().copy_count <= 23);
    assert_eq!(fleet.groups[&fleet.stores[300]], group);
    assert_eq!(list_peer_counts(&fleet).last(), peer_counts.last());
}

#[test]
fn small_group_dissolves() {
    let mut fleet = create_full_fleet(1);
    let group = fleet.groups[&fleet.stores[0]];
    for (store, _) in fleet.groups.iter().filter(|(_, other)| **other == group).take(4) {
        fleet.map.stores.get_mut(store).unwrap().state = StoreState::Draining;
    }
    fleet.run_until_settled();
    for record in fleet.map.stores.values_mut().filter(|record| record.state == StoreState::Draining) {
        record.state = StoreState::Removed;
    }
    fleet.run_until_settled();
    assert!(fleet.groups.len() == 296 && fleet.groups.values().all(|other| *other != group));
    // The groups that have grown keep a few primaries for which the others have no capacity.
    let peer_counts = list_peer_counts(&fleet);
    assert!(peer_counts[296 / 2] == 6 && peer_counts[295] <= 20, "{peer_counts:?}");
}

#[test]
fn rebuilt_managers_find_the_groups_without_a_copy() {
    let mut fleet = create_full_fleet(1);
    fleet.groups.clear();
    assert_eq!(fleet.run_until_settled(), Totals::default());
}

#[test]
fn zone_loss_starts_no_copy() {
    let mut fleet = create_full_fleet(1);
    fleet.availability.extend(fleet.stores.iter().step_by(3).map(|store| (*store, Availability::Lost)));
    assert_eq!(fleet.run_until_settled().copy_count, 0);
    fleet.availability.values_mut().for_each(|availability| *availability = Availability::Stable);
    assert_eq!(fleet.run_until_settled().copy_count, 0);
    assert_even_and_spread(&fleet, 8);
}

#[test]
fn skewed_load_ends_near_its_lower_bound() {
    let mut percents = Vec::new();
    for (seed, exponent) in
        (1..=3).flat_map(|seed| [0.2, 0.3, 0.4, 0.6, 0.99].map(|exponent| (seed, exponent)))
    {
        let mut fleet = create_full_fleet(seed);
        for _ in 0..3 {
            assign_zipf_load(&mut fleet, 850_000.0, exponent);
            let totals = fleet.run_until_settled();
            let lower_bound =
                fleet.loads.iter().map(|load| load.operation_rate).max().unwrap().max(850_000 / 300);
            let percent = 100 * fleet.list_totals().iter().map(|total| total.2).max().unwrap() / lower_bound;
            println!("exponent {exponent}: {percent}%, {totals:?}");
            percents.push(percent);
        }
    }
    // Rarely, no store has room for either of two hot partitions that share a primary.
    percents.sort_unstable();
    assert!(percents[percents.len() - 2] <= 108 && percents[percents.len() - 1] <= 120, "{percents:?}");
}

fn describe_fleet(name: &str, fleet: &Fleet, totals: &Totals) {
    let (peers, store_totals) = (list_peer_counts(fleet), fleet.list_totals());
    let copysets: BTreeSet<BTreeSet<_>> =
        fleet.map.partitions.iter().map(|configuration| configuration.targets.iter().collect()).collect();
    let hottest_rate = fleet.loads.iter().map(|load| load.operation_rate).max().unwrap();
    let mean_rate =
        fleet.loads.iter().map(|load| load.operation_rate).sum::<u64>() / store_totals.len() as u64;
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
            run_case(&format!("30 join in batches of {batch_size}"), &|fleet| {
                add_in_batches(fleet, 30, batch_size)
            });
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

#[test]
fn brief_absence_of_a_store_causes_only_the_swaps_of_its_own_primaries() {
    for operation_rate in [0, 400] {
        let mut fleet = Fleet::with_groups(1, (63, 441), (3, 1), 9);
        fleet.loads.iter_mut().for_each(|load| load.operation_rate = operation_rate);
        fleet.run_until_settled();
        let (mut swap_count, mut copy_count) = (0, 0);
        for store in fleet.stores.clone().into_iter().take(20) {
            for availability in [Availability::Absent, Availability::Unstable, Availability::Stable] {
                fleet.availability.insert(store, availability);
                let totals = fleet.run_until_settled();
                (swap_count, copy_count) = (swap_count + totals.swap_count, copy_count + totals.copy_count);
            }
        }
        assert_eq!((copy_count, fleet.compute_count_spreads().0), (0, 0));
        assert!(swap_count <= 20 * 8, "{swap_count} swaps at {operation_rate} ops/s per partition");
    }
}
