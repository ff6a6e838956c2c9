//! The planner's use of disk space. Each partition has 1,500 MiB.

use rushkv_placement::Availability;
use rushkv_types::storage::{DiskSpace, SpaceLevel};
use rushkv_types::{Random, StoreId, StoreState};

use crate::fleet::Fleet;

fn set_capacity(fleet: &mut Fleet, store: StoreId, replica_count: u64) {
    let capacity_bytes = Some(replica_count * (1_501 << 20));
    fleet.disks.insert(store, DiskSpace { capacity_bytes, ..DiskSpace::default() });
}

fn list_replica_counts(fleet: &Fleet) -> Vec<usize> {
    let count_replicas = |store: &StoreId| {
        fleet.map.partitions.iter().filter(|configuration| configuration.targets.contains(store)).count()
    };
    fleet.stores.iter().map(count_replicas).collect()
}

#[test]
fn an_added_server_relieves_a_full_one_beyond_even_counts() {
    let mut fleet = Fleet::new(1, 3, 40, 1, 1);
    let small_store = fleet.stores[0];
    set_capacity(&mut fleet, small_store, 10);
    assert_eq!(fleet.run_until_settled().copy_count, 0);
    fleet.add_stores(1);
    fleet.run_until_settled();
    let counts = list_replica_counts(&fleet);
    assert!(counts[0] == 8 && counts[1..].iter().all(|count| (37..=38).contains(count)), "{counts:?}");
}

#[test]
fn a_server_with_little_space_receives_only_what_fits() {
    let mut fleet = Fleet::new(1, 6, 60, 1, 1);
    fleet.add_stores(7);
    for index in 6..11 {
        let store = fleet.stores[index];
        set_capacity(&mut fleet, store, 10);
    }
    fleet.disks.insert(fleet.stores[11], DiskSpace { level: SpaceLevel::Low, ..DiskSpace::default() });
    fleet.run_until_settled();
    let counts = list_replica_counts(&fleet);
    assert!(counts[6..12] == [7, 7, 7, 7, 7, 0] && counts[12] >= 20, "{counts:?}");
}

#[test]
fn a_repair_uses_an_almost_full_disk_last_and_a_full_one_only_if_urgent() {
    let mut fleet = Fleet::new(1, 3, 1, 1, 1);
    fleet.add_stores(3);
    for (index, level) in [(3, SpaceLevel::Full), (4, SpaceLevel::Low)] {
        fleet.disks.insert(fleet.stores[index], DiskSpace { level, ..DiskSpace::default() });
    }
    // A removed store does not count toward a mass failure.
    for (removed_index, expected_counts) in [(0, [0, 0, 1]), (1, [0, 1, 1]), (2, [0, 1, 1])] {
        fleet.map.stores.get_mut(&fleet.stores[removed_index]).unwrap().state = StoreState::Removed;
        fleet.run_until_settled();
        assert_eq!(list_replica_counts(&fleet)[3..], expected_counts, "after store {removed_index}");
    }
    fleet.availability.insert(fleet.stores[4], Availability::Absent);
    fleet.run_until_settled();
    assert_eq!(list_replica_counts(&fleet)[3], 1);
}

#[test]
fn moves_end_with_any_capacities_and_sizes() {
    for seed in 0..40 {
        let (mut fleet, mut random) = (Fleet::new(seed, 12, 64, 1 + seed as usize % 3, 1), Random::new(seed));
        fleet.loads.iter_mut().for_each(|load| load.size_bytes = 1 << random.draw_between(26, 33));
        fleet.add_stores(3);
        for store in fleet.stores.clone() {
            set_capacity(&mut fleet, store, random.draw_between(4, 40));
        }
        assert!(fleet.run_until_settled().copy_count > 0, "seed {seed}");
    }
}

#[test]
fn a_full_disk_gives_away_partitions_whose_estimated_size_is_zero() {
    let mut fleet = Fleet::new(1, 6, 256, 1, 1);
    fleet.loads.iter_mut().for_each(|load| load.size_bytes = 0);
    let disk = DiskSpace { level: SpaceLevel::Full, capacity_bytes: Some(1 << 20), ..DiskSpace::default() };
    fleet.disks.insert(fleet.stores[0], disk);
    fleet.run_until_settled();
    assert_eq!(list_replica_counts(&fleet)[0], 0);
}
