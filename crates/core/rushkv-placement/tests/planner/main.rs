//! Seeded tests of the planner's promises.

mod fleet;
mod groups;
mod space;

use std::collections::{BTreeMap, BTreeSet};

use fleet::{Fleet, Totals};
use rushkv_placement::Availability;
use rushkv_types::{PartitionId, StoreInfo, StoreState};

fn count_shared_domains(fleet: &Fleet, get_domain: fn(&StoreInfo) -> &String) -> usize {
    let partitions = fleet.map.partitions.iter().filter(|configuration| {
        let domains = configuration.targets.iter().map(|store| get_domain(&fleet.map.stores[store].info));
        domains.collect::<BTreeSet<_>>().len() < configuration.targets.len()
    });
    partitions.count()
}

fn count_most_shared_partitions(fleet: &Fleet) -> usize {
    let mut counts = BTreeMap::new();
    for targets in fleet.map.partitions.iter().map(|configuration| &configuration.targets) {
        for (first, second) in
            [(0, 1), (0, 2), (1, 2)].map(|(first, second)| (targets[first], targets[second]))
        {
            *counts.entry((first.min(second), first.max(second))).or_default() += 1;
        }
    }
    counts.into_values().max().unwrap()
}

/// Gives partitions the rates `total_rate / rank^exponent`, normalized, in a random order.
fn assign_zipf_load(fleet: &mut Fleet, total_rate: f64, exponent: f64) {
    let mut weights: Vec<_> = (1..=fleet.loads.len()).map(|rank| (rank as f64).powf(-exponent)).collect();
    let total_weight: f64 = weights.iter().sum();
    for load in &mut fleet.loads {
        let weight = weights.swap_remove(fleet.random.draw_below(weights.len() as u64) as usize);
        load.operation_rate = (total_rate * weight / total_weight) as u64;
    }
}

#[test]
fn initial_placement_is_even_spread_and_settled() {
    for (store_count, partition_count, zone_count, stores_per_host) in [
        (3, 1, 1, 1),
        (6, 2048, 1, 1),
        (12, 100, 3, 2),
        (300, 2048, 3, 4),
        (300, 2048, 1, 1),
        (1000, 16_384, 5, 4),
    ] {
        let mut fleet = Fleet::new(1, store_count, partition_count, zone_count, stores_per_host);
        let (primary_spread, replica_spread) = fleet.compute_count_spreads();
        assert!(
            primary_spread <= 1 && replica_spread <= 1,
            "{store_count}: {primary_spread}, {replica_spread}"
        );
        assert_eq!(count_shared_domains(&fleet, |info| &info.host), 0);
        assert!(zone_count < 3 || count_shared_domains(&fleet, |info| &info.zone) == 0);
        assert!(store_count < 300 || count_most_shared_partitions(&fleet) <= 3);
        assert_eq!(fleet.run_until_settled(), Totals::default());
    }
}

#[test]
fn scale_out_copies_little_more_than_the_minimum() {
    for (seed, zone_count, batch_size) in [(1, 1, 30), (2, 3, 30), (3, 3, 3), (4, 1, 1)] {
        let mut fleet = Fleet::new(seed, 300, 2048, zone_count, 1);
        assign_zipf_load(&mut fleet, 850_000.0, 0.0);
        let mut copy_count = 0;
        for _ in 0..30 / batch_size {
            fleet.add_stores(batch_size);
            let totals = fleet.run_until_settled();
            assert!(totals.max_incoming_count <= 1);
            copy_count += totals.copy_count;
        }
        println!("{zone_count} zones, batches of {batch_size}: {copy_count} copies");
        assert!(copy_count <= 559 * 11 / 10);
        let (primary_spread, replica_spread) = fleet.compute_count_spreads();
        assert!(primary_spread <= 1 && replica_spread <= 1, "{primary_spread}, {replica_spread}");
        assert!(count_most_shared_partitions(&fleet) <= 3);
    }
}

#[test]
fn uneven_primaries_are_fixed_by_swaps_alone() {
    for (store_count, total_rate) in [(6, 0.0), (12, 100_000.0), (300, 0.0), (300, 850_000.0)] {
        let mut fleet = Fleet::new(1, store_count, 2048, 3, 1);
        assign_zipf_load(&mut fleet, total_rate, 0.0);
        for load in &mut fleet.loads {
            load.operation_rate = load.operation_rate * fleet.random.draw_between(97, 103) / 100;
        }
        for configuration in &mut fleet.map.partitions {
            configuration.primary = fleet.map.stores[configuration.targets.iter().min().unwrap()].member;
        }
        let totals = fleet.run_until_settled();
        println!("{store_count} stores at {total_rate} ops/s: {totals:?}");
        assert_eq!(totals.copy_count, 0);
        assert!(fleet.compute_count_spreads().0 <= 1);
    }
}

#[test]
fn skewed_load_ends_near_its_lower_bound() {
    for (store_count, exponent) in
        [6, 12, 60, 300].into_iter().flat_map(|count| [0.2, 0.3, 0.4, 0.6, 0.99].map(|e| (count, e)))
    {
        let mut fleet = Fleet::new(1, store_count, 2048, 3, 1);
        for _ in 0..3 {
            assign_zipf_load(&mut fleet, 850_000.0, exponent);
            let totals = fleet.run_until_settled();
            let hottest_rate = fleet.loads.iter().map(|load| load.operation_rate).max().unwrap();
            let lower_bound = hottest_rate.max(850_000 / store_count as u64);
            let percent = 100 * fleet.list_totals().iter().map(|total| total.2).max().unwrap() / lower_bound;
            println!("{store_count} stores, exponent {exponent}: {percent}%, {totals:?}");
            assert!(percent <= 108);
        }
    }
}

#[test]
fn load_that_no_swap_can_move_is_copied() {
    let mut fleet = Fleet::new(1, 6, 24, 1, 1);
    let hot_stores = fleet.stores[..3].to_vec();
    for (configuration, load) in fleet.map.partitions.iter_mut().zip(&mut fleet.loads).take(6) {
        *configuration =
            rushkv_placement::build_first_configuration(&Fleet::new(1, 6, 1, 1, 1).map, &hot_stores);
        load.operation_rate = 10_000;
    }
    assert!(fleet.run_until_settled().copy_count >= 3);
    assert!(fleet.list_totals().iter().all(|total| total.2 == 10_000), "{:?}", fleet.list_totals());
}

#[test]
fn uneven_sizes_are_exchanged() {
    let mut fleet = Fleet::new(1, 30, 300, 1, 1);
    let large_store = fleet.stores[0];
    let compute_bytes = |fleet: &Fleet| -> u64 {
        let partitions = fleet.map.partitions.iter().zip(&fleet.loads);
        partitions
            .filter(|(configuration, _)| configuration.contains_store(large_store))
            .map(|(_, load)| load.size_bytes)
            .sum()
    };
    for (configuration, load) in fleet.map.partitions.iter().zip(&mut fleet.loads) {
        load.size_bytes = if configuration.contains_store(large_store) { 3 << 30 } else { 1 << 30 };
    }
    let initial_bytes = compute_bytes(&fleet);
    fleet.run_until_settled();
    assert!(compute_bytes(&fleet) < initial_bytes * 2 / 3);
    assert_eq!(fleet.compute_count_spreads().1, 0);
}

#[test]
fn zone_loss_starts_no_copy_until_its_servers_are_removed() {
    let mut fleet = Fleet::new(1, 300, 2048, 3, 1);
    let lost_stores: Vec<_> = fleet.stores.iter().copied().step_by(3).collect();
    fleet.availability.extend(lost_stores.iter().map(|store| (*store, Availability::Lost)));
    assert_eq!(fleet.run_until_settled().copy_count, 0);
    assert!(fleet.compute_plan().is_repair_suspended);

    fleet.availability.insert(fleet.stores[1], Availability::Absent);
    assert!((20..=21).contains(&fleet.run_until_settled().copy_count), "only urgent repairs");
    fleet.availability.insert(fleet.stores[1], Availability::Stable);

    lost_stores.iter().for_each(|store| fleet.map.stores.get_mut(store).unwrap().state = StoreState::Removed);
    assert!(fleet.run_until_settled().max_incoming_count <= 1);
    assert!(fleet.map.partitions.iter().all(|configuration| configuration.backups.len() == 2));
}

#[test]
fn last_copy_is_repaired_on_a_draining_store_if_no_other_works() {
    let mut fleet = Fleet::new(1, 4, 1, 1, 1);
    let configuration = fleet.map.partitions[0].clone();
    let spare_store = *fleet.stores.iter().find(|store| !configuration.contains_store(**store)).unwrap();
    fleet.map.stores.get_mut(&spare_store).unwrap().state = StoreState::Draining;
    for (availability, is_spare_used) in [(Availability::Absent, true), (Availability::Stable, false)] {
        fleet.availability.extend(configuration.backups.iter().map(|backup| (backup.store, availability)));
        fleet.run_until_settled();
        assert_eq!(fleet.map.partitions[0].contains_store(spare_store), is_spare_used);
    }
}

#[test]
fn unstable_store_receives_no_primary() {
    let mut fleet = Fleet::new(1, 6, 600, 1, 1);
    let store = fleet.stores[0];
    let count_primaries =
        |fleet: &Fleet| fleet.map.partitions.iter().filter(|other| other.primary.store == store).count();
    for (availability, expected_count) in
        [(Availability::Absent, 0), (Availability::Unstable, 0), (Availability::Stable, 100)]
    {
        fleet.availability.insert(store, availability);
        assert_eq!(fleet.run_until_settled().copy_count, 0);
        assert_eq!(count_primaries(&fleet), expected_count);
    }
}

#[test]
fn planner_settles_after_any_sequence_of_events() {
    for seed in 0..1200 {
        println!("seed {seed}");
        let mut random = rushkv_types::Random::new(seed);
        let [store_count, partition_count, zone_count, stores_per_host] =
            [(3, 24), (1, 200), (1, 4), (1, 3)].map(|(low, high)| random.draw_between(low, high) as usize);
        let (store_count, group_size) = match seed {
            0..400 => (store_count, usize::MAX),
            400..800 => (store_count, 3 + seed as usize % 4),
            _ => (12 + 2 * store_count, 9),
        };
        let size = (store_count, partition_count as u32);
        let mut fleet = Fleet::with_groups(seed, size, (zone_count, stores_per_host), group_size);
        for _ in 0..12 {
            let store = fleet.stores[random.draw_below(fleet.stores.len() as u64) as usize];
            let record = fleet.map.stores.get_mut(&store).unwrap();
            match random.draw_below(8) {
                0 => fleet.add_stores(1 + random.draw_below(4) as usize),
                1 if record.state == StoreState::Active => record.state = StoreState::Draining,
                2 => record.state = StoreState::Removed,
                3 => _ = fleet.availability.insert(store, Availability::Absent),
                4 => _ = fleet.availability.insert(store, Availability::Lost),
                5 => assign_zipf_load(&mut fleet, 100_000.0, random.draw_below(12) as f64 / 10.0),
                6 => {
                    fleet.loads.iter_mut().for_each(|load| load.size_bytes = 1 << random.draw_between(20, 33))
                }
                _ => fleet
                    .availability
                    .values_mut()
                    .for_each(|availability| *availability = Availability::Stable),
            }
            fleet.run_until_settled();
            let has_spare_stores = fleet.list_totals().len() >= 3;
            for configuration in &fleet.map.partitions {
                let targets = &configuration.targets;
                assert!(
                    (3..=5).contains(&targets.len())
                        && targets.iter().collect::<BTreeSet<_>>().len() == targets.len()
                );
                let is_working = |store| {
                    fleet.availability[store].is_working() && fleet.map.get_current_member(*store).is_some()
                };
                let working_count = targets.iter().filter(|store| is_working(*store)).count();
                assert!(working_count != 1 || !has_spare_stores || !is_working(&configuration.primary.store));
            }
        }
    }
}

#[test]
#[ignore = "prints a measurement"]
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the measurement steers nothing")]
fn measure_plan_time() {
    for (store_count, partition_count) in [(300, 2048), (1000, 16_384), (3000, 16_384)] {
        let mut fleet = Fleet::with_groups(
            1,
            (store_count, partition_count),
            (3, 1),
            rushkv_placement::DEFAULT_GROUP_SIZE,
        );
        let measure_plan = |name: &str, fleet: &Fleet| {
            let started_at = std::time::Instant::now();
            let plan = fleet.compute_plan();
            let (elapsed, move_count) = (started_at.elapsed(), plan.ready.len() + plan.deferred.len());
            assert_eq!(move_count == 0, name == "settled");
            println!("{store_count} stores, {name}: {elapsed:.2?} for {move_count} moves");
        };
        measure_plan("settled", &fleet);
        let mut skewed = fleet.clone();
        assign_zipf_load(&mut skewed, 3_000.0 * store_count as f64, 0.3);
        measure_plan("skewed", &skewed);
        let mut damaged = fleet.clone();
        damaged
            .availability
            .extend(fleet.stores.iter().step_by(10).map(|store| (*store, Availability::Lost)));
        measure_plan("10% lost", &damaged);
        fleet.add_stores(store_count / 10);
        measure_plan("10% added", &fleet);
    }
}

#[test]
fn slow_store_keeps_only_its_limit_of_primaries_until_that_ends() {
    let mut fleet = Fleet::new(1, 4, 32, 1, 1);
    fleet.loads.iter_mut().for_each(|load| load.operation_rate = 500);
    fleet.run_until_settled();
    let slow_store = fleet.stores[0];
    for limit in [2, 0, 5] {
        fleet.primary_limits.insert(slow_store, limit);
        assert_eq!(fleet.run_until_settled().copy_count, 0);
        let configurations = fleet.map.partitions.iter();
        assert_eq!(
            configurations.filter(|configuration| configuration.primary.store == slow_store).count(),
            limit
        );
    }
    fleet.primary_limits.clear();
    fleet.run_until_settled();
    assert_eq!(fleet.compute_count_spreads().0, 0);
}

#[test]
fn relief_of_a_slow_store_waits_for_no_swap_budget() {
    let mut fleet = Fleet::new(1, 4, 400, 1, 1);
    fleet.run_until_settled();
    fleet.primary_limits.insert(fleet.stores[0], 0);
    assert!(fleet.compute_plan().ready.len() >= 100);
}

#[test]
fn full_target_list_gets_a_working_target_during_a_mass_failure() {
    let mut fleet = Fleet::new(1, 6, 12, 1, 1);
    let configuration = &mut fleet.map.partitions[0];
    let mut others = fleet.stores.clone();
    others.retain(|store| !configuration.targets.contains(store));
    let spare_store = others.pop().unwrap();
    configuration.targets.extend(others);
    for store in configuration.targets.iter().filter(|store| **store != configuration.primary.store) {
        fleet.availability.insert(*store, Availability::Lost);
    }
    let plan = fleet.compute_plan();
    assert!(plan.is_repair_suspended);
    assert!(
        plan.ready.iter().any(|planned| planned.partition.0 == 0 && planned.targets.contains(&spare_store))
    );
}

#[test]
fn working_holder_replaces_an_absent_target_while_a_log_replica_is_the_primary() {
    let mut fleet = Fleet::new(1, 6, 1, 1, 1);
    let configuration = &mut fleet.map.partitions[0];
    let primary = configuration.primary.store;
    let mut holders = fleet.stores.clone();
    holders.retain(|store| *store != primary);
    (configuration.backups, configuration.log_replicas) = (Vec::new(), vec![primary]);
    configuration.targets = [&[primary], &holders[..4]].concat();
    // With two working targets, no urgent repair adds the last holder.
    for store in &holders[1..4] {
        fleet.availability.insert(*store, Availability::Lost);
    }
    fleet.former_members.insert(PartitionId(0), holders.clone());
    assert!(fleet.compute_plan().ready.iter().any(|planned| planned.targets.contains(&holders[4])));
}

#[test]
fn labels_that_differ_in_case_or_spaces_name_one_zone() {
    let mut fleet = Fleet::new(1, 9, 256, 1, 1);
    let zones = ["a", "A", "a ", "b", "b", "b", "c", "c", "c"];
    for (store, zone) in fleet.stores.iter().zip(zones) {
        fleet.map.stores.get_mut(store).unwrap().info.zone = zone.to_owned();
    }
    fleet.run_until_settled();
    for configuration in &fleet.map.partitions {
        assert_eq!(configuration.targets.iter().filter(|store| fleet.stores[..3].contains(store)).count(), 1);
    }
}
