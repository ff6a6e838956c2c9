//! Probes are proportional to the traffic, and a pair with little traffic still fails over quickly.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::{FaultKind, Plan};
use rushkv_types::frame::{FrameKind, split_frame};
use rushkv_types::{PartitionId, compute_slot, get_partition};

use crate::harness::{Script, run_adjusted_script, run_script};

/// Longer than any activity of a pair.
const IDLE_DURATION_MS: u64 = 3_000;

/// Returns a counter of the frames between servers from now on.
fn count_peer_frames(script: &mut Script) -> Rc<Cell<u64>> {
    let frame_count = Rc::new(Cell::new(0));
    let counter = frame_count.clone();
    script.simulation.world.network.frame_filter = Some(Box::new(move |_, frame| {
        counter.set(counter.get() + u64::from(matches!(split_frame(frame), Ok((FrameKind::Peer, _)))));
    }));
    frame_count
}

#[test]
fn sparse_requests_start_no_periodic_probes() {
    run_script(|script| {
        script.run_for(IDLE_DURATION_MS);
        for (command, max_frame_count) in [("GET {s}:k", 8), ("SET {s}:k 1", 24)] {
            let frame_count = count_peer_frames(script);
            for _ in 0..10 {
                script.execute_command(command);
                script.run_for(500);
            }
            assert!(frame_count.get() <= 10 * max_frame_count, "{command}: {frame_count:?}");
        }
    });
}

#[test]
fn hint_of_a_client_replaces_a_frozen_idle_primary() {
    for command in ["GET {s}:k", "SET {s}:k 1"] {
        run_script(|script| {
            script.run_for(IDLE_DURATION_MS);
            let primary = script.get_primary();
            script.inject_fault(&[primary], FaultKind::Freeze, 1_000);
            script.submit_command(command);
            let elapsed_ms = script.wait_until(|script| script.get_primary() != primary);
            assert!(elapsed_ms <= 50, "{command}: the failover took {elapsed_ms} ms");
        });
    }
}

#[test]
fn failure_that_one_pair_detects_replaces_the_idle_primaries_of_its_server() {
    run_adjusted_script(
        |plan| plan.topology.partition_count = 12,
        |script| {
            script.run_for(IDLE_DURATION_MS);
            let (machine, primary) = (script.get_primary(), script.get_configuration().primary);
            let [_, first_backup, _] = script.get_members();
            script.inject_fault(&[machine], FaultKind::Freeze, 1_000);
            let session = script.open_session(first_backup);
            script.send_lines(session, "RKV.PARTITION 0 VERSION");
            let elapsed_ms = script.wait_until(|script| {
                let mut configurations = script.simulation.cluster.map.partitions.iter();
                configurations.all(|configuration| !configuration.contains_store(primary.store))
            });
            assert!(elapsed_ms <= 70, "the last partition lost the server after {elapsed_ms} ms");
        },
    );
}

#[test]
fn one_backup_watches_a_server_with_sparse_requests_of_stock_clients() {
    run_adjusted_script(
        |plan| plan.topology.partition_count = 12,
        |script| {
            script.run_for(IDLE_DURATION_MS);
            let (machine, primary) = (script.get_primary(), script.get_configuration().primary);
            let (session, frame_count) = (script.open_session(machine), count_peer_frames(script));
            let mut keys = (0..).map(|index| format!("key:{index}"));
            let key = keys
                .find(|key| get_partition(compute_slot(key.as_bytes()), 12) == PartitionId::FIRST)
                .unwrap();
            for _ in 0..4 {
                assert_eq!(script.execute_in_session(session, &format!("EXISTS {key}")), "0");
                script.run_for(500);
            }
            assert!(frame_count.get() <= 2 * 150, "{frame_count:?} frames in 2 s");
            script.inject_fault(&[machine], FaultKind::Freeze, 1_000);
            let elapsed_ms = script.wait_until(|script| {
                let mut configurations = script.simulation.cluster.map.partitions.iter();
                configurations.all(|configuration| configuration.primary != primary)
            });
            assert!(elapsed_ms <= 80, "the last partition lost its primary after {elapsed_ms} ms");
        },
    );
}

#[test]
fn pairs_with_sparse_traffic_learn_their_timeout_from_the_stalls_of_other_peers() {
    let add_servers = |plan: &mut Plan| {
        (plan.topology.server_count, plan.topology.partition_count) = (9, 27);
        (plan.load.burst_interval_us, plan.load.hash_key_count) = (20_000, 64);
    };
    run_adjusted_script(add_servers, |script| {
        let servers: Vec<_> = script.simulation.cluster.get_servers().collect();
        let machines: Vec<_> = (0..script.simulation.world.machines.len()).collect();
        script.set_load_enabled(true);
        let mut count_needless_changes = |round_count: usize| {
            let count_changes = |script: &Script| {
                script.count_probe("replication_failover_proposed")
                    + script.count_probe("replication_eviction_proposed")
            };
            let earlier_count = count_changes(script);
            for &server in servers.iter().cycle().take(round_count * servers.len()) {
                script.impair_link(&[server], &machines, LinkEffect::Hold, 70);
                script.run_for(2_000);
            }
            count_changes(script) - earlier_count
        };
        assert!(count_needless_changes(2) > 0);
        assert_eq!(count_needless_changes(1), 0);
    });
}
