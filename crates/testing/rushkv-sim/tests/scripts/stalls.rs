//! Machines that stall now and then, and the timeouts that follow from that.

use std::cell::Cell;
use std::rc::Rc;

use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::FaultKind;
use rushkv_types::Member;
use rushkv_types::frame::{FrameKind, split_frame, take_value};

use crate::harness::{MANAGERS, Script, run_adjusted_script, run_script};
use crate::overload::use_slow_servers;

/// Holds all frames for `duration_ms`, and then runs for 300 ms.
fn stall_network(script: &mut Script, duration_ms: u64) {
    let machines: Vec<Endpoint> = (0..script.simulation.world.machines.len()).collect();
    script.impair_link(&machines, &machines, LinkEffect::Hold, duration_ms);
    script.run_for(duration_ms + 300);
}

#[test]
fn single_stall_does_not_lengthen_the_next_failover() {
    run_script(|script| {
        script.set_load_enabled(true);
        script.run_for(1_000);
        stall_network(script, 80);
        script.wait_until(|script| script.list_members().len() == 3);
        let primary = script.get_primary();
        script.inject_fault(&[primary], FaultKind::Freeze, 1_000);
        let outage_ms = script.wait_until(|script| {
            script.get_primary() != primary && script.is_serving_primary(script.get_primary())
        });
        assert!(outage_ms <= 60, "the failover took {outage_ms} ms");
    });
}

#[test]
fn disk_that_stalls_after_all_disks_is_evicted_promptly() {
    for (member_index, has_load) in [(0, true), (2, true), (0, false), (2, false)] {
        run_script(|script| {
            let members = script.get_members();
            script.run_load(2_000);
            script.set_load_enabled(has_load);
            script.inject_fault(&members, FaultKind::StallDisk, 2_000);
            script.submit_command("SET first 1");
            script.run_for(2_300);
            script.inject_fault(&[members[member_index]], FaultKind::StallDisk, 5_000);
            script.submit_command("SET second 1");
            let outage_ms = script.wait_until(|script| !script.is_verified_member(members[member_index]));
            assert!(outage_ms <= 300, "member {member_index} left after {outage_ms} ms, has_load={has_load}");
        });
    }
}

#[test]
fn stalled_disks_of_the_primary_and_a_backup_are_no_common_stall() {
    for backup_index in [1, 2] {
        run_adjusted_script(
            |plan| plan.topology.server_count = 5,
            |script| {
                let members = script.get_members();
                script.set_load_enabled(true);
                script.run_for(2_000);
                let stalled = [members[0], members[backup_index]];
                script.inject_fault(&stalled, FaultKind::StallDisk, 9_000);
                let outage_ms = script
                    .wait_until(|script| stalled.iter().all(|&member| !script.is_verified_member(member)));
                assert!(outage_ms <= 2_300, "the members left after {outage_ms} ms");
            },
        );
    }
}

#[test]
fn stall_of_all_disks_lengthens_the_timeout_of_peers_for_some_seconds() {
    for (delay_ms, freeze_ms, has_failover) in [(0, 70, false), (0, 200, true), (8_000, 70, true)] {
        run_script(|script| {
            script.set_load_enabled(true);
            script.run_for(1_000);
            script.inject_fault(&script.get_members(), FaultKind::StallDisk, 200);
            script.run_for(250 + delay_ms);
            script.inject_fault(&[script.get_primary()], FaultKind::Freeze, freeze_ms);
            script.run_for(300);
            let failover_count = script.count_probe("replication_failover_proposed");
            assert_eq!(failover_count > 0, has_failover, "a freeze of {freeze_ms} ms after {delay_ms} ms");
        });
    }
}

#[test]
fn recurring_stalls_raise_the_timeout_above_a_stall_of_twice_their_length() {
    run_script(|script| {
        script.set_load_enabled(true);
        let epoch = script.get_configuration().epoch;
        (0..12).for_each(|_| stall_network(script, 18));
        stall_network(script, 36);
        assert_eq!(script.get_configuration().epoch, epoch);
        assert_eq!(script.count_probe("replication_peer_failed_briefly"), 0);
    });
}

#[test]
fn first_backup_contacts_the_second_before_any_failover() {
    run_script(|script| {
        let [_, _, second_backup] = script.get_members();
        script.evict_backup(second_backup, 300);
        let first_backup = script.get_configuration().backups[0];
        let has_frame = Rc::new(Cell::new(false));
        let flag = has_frame.clone();
        script.simulation.world.network.frame_filter = Some(Box::new(move |destination, frame| {
            if let Ok((FrameKind::Peer, mut body)) = split_frame(frame)
                && destination == second_backup
                && take_value::<Member>(&mut body).is_ok_and(|sender| sender == first_backup)
            {
                flag.set(true);
            }
        }));
        script.wait_until(|script| script.list_members().len() == 3);
        assert!(script.wait_until(|_| has_frame.get()) <= 10);
    });
}

#[test]
fn backup_that_stalls_every_five_seconds_keeps_its_role_from_the_third_time() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        let machines: Vec<Endpoint> = (0..script.simulation.world.machines.len()).collect();
        script.set_load_enabled(true);
        let epochs = [(); 4].map(|()| {
            script.impair_link(&[backup], &machines, LinkEffect::Hold, 70);
            script.run_for(5_000);
            script.get_configuration().epoch
        });
        assert_eq!(epochs[1], epochs[3]);
    });
}

#[test]
fn primary_evicts_nobody_while_the_answers_that_its_own_stall_has_held_arrive() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        script.set_load_enabled(true);
        script.run_for(500);
        script.impair_link(&MANAGERS, &[primary], LinkEffect::Hold, 60);
        script.impair_link(&[first], &[primary], LinkEffect::Hold, 60);
        script.impair_link(&[second], &[primary], LinkEffect::Hold, 68);
        script.run_for(300);
        assert_eq!(script.count_probe("replication_eviction_proposed"), 0);
    });
}

#[test]
fn primary_with_a_slow_disk_hands_over_to_its_only_backup() {
    for delay_ms in [30, 90] {
        run_script(|script| {
            let [primary, _, backup] = script.get_members();
            script.inject_fault(&[backup], FaultKind::Freeze, 9_000);
            script.run_load(3_000);
            script.inject_fault(&[primary], FaultKind::SlowDiskMs(delay_ms), 6_000);
            script.set_load_enabled(true);
            let duration_ms = script.wait_until(|script| script.get_primary() != primary);
            assert!(duration_ms < 5_000, "the handover took {duration_ms} ms; expected less than 5,000 ms");
        });
    }
}

/// A wait for a core and a freeze look alike to the peers.
#[test]
#[should_panic(expected = "the primary lost its role")]
fn known_issue_primary_that_waits_for_a_core_loses_its_role() {
    run_script(|script| {
        let primary = script.get_primary();
        script.run_load(300);
        script.inject_fault(&[primary], FaultKind::Freeze, 150);
        script.run_load(150);
        assert_eq!(script.get_primary(), primary, "the primary lost its role");
    });
}

#[test]
#[should_panic(expected = "the working server is no member")]
fn known_issue_server_that_stalled_repeatedly_is_readmitted_late() {
    run_script(|script| {
        let [_, _, backup] = script.get_members();
        script.set_load_enabled(true);
        for _ in 0..5 {
            script.wait_until(|script| script.is_verified_member(backup));
            script.inject_fault(&[backup], FaultKind::Freeze, 600);
            script.run_for(600);
        }
        script.run_for(500);
        assert!(script.is_verified_member(backup), "the working server is no member");
    });
}

/// Saturates the member `server` with reads. It reports that for another second.
fn saturate_server(script: &mut Script, server: Endpoint) {
    script.set_load_enabled(true);
    let session = script.open_session(server);
    script.send_lines(session, "READONLY");
    for _ in 0..300 {
        script.send_lines(session, &["GET {o}:absent"; 40].join("\n"));
        script.run_for(1);
    }
}

#[test]
fn saturated_primary_keeps_its_role_while_its_late_frames_arrive() {
    run_adjusted_script(use_slow_servers, |script| {
        let [primary, first, second] = script.get_members();
        saturate_server(script, primary);
        script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 80);
        script.run_for(300);
        assert_eq!(script.count_probe("replication_failover_proposed"), 0);
    });
}

#[test]
fn saturated_primary_loses_its_role_if_it_is_silent_or_receives_nothing() {
    for (is_frozen, max_outage_ms) in [(true, 90), (false, 160)] {
        run_adjusted_script(use_slow_servers, |script| {
            let primary = script.get_primary();
            saturate_server(script, primary);
            let machines: Vec<Endpoint> = (0..script.simulation.world.machines.len()).collect();
            match is_frozen {
                true => script.inject_fault(&[primary], FaultKind::Freeze, 1_000),
                false => script.impair_link(&machines, &[primary], LinkEffect::Drop, 1_000),
            }
            let outage_ms = script.wait_until(|script| script.get_primary() != primary);
            assert!(outage_ms <= max_outage_ms, "the failover took {outage_ms} ms");
        });
    }
}

#[test]
fn disk_is_compared_with_the_real_latencies_of_saturated_peers() {
    for (peer_delay_ms, is_slow) in [(30, false), (3, true)] {
        run_adjusted_script(use_slow_servers, |script| {
            let [primary, first, second] = script.get_members();
            saturate_server(script, primary);
            script.inject_fault(&[primary, first], FaultKind::SlowDiskMs(peer_delay_ms), 9_000);
            script.inject_fault(&[second], FaultKind::SlowDiskMs(60), 9_000);
            (0..10).for_each(|_| saturate_server(script, primary));
            let slow_count = script.count_probe("replication_disk_slow");
            assert_eq!(slow_count > 0, is_slow, "with peers that take {peer_delay_ms} ms");
        });
    }
}

#[test]
fn saturated_backup_is_evicted_for_a_long_stall_of_its_disk_only() {
    for (stall_ms, is_evicted) in [(90, false), (200, true)] {
        run_adjusted_script(use_slow_servers, |script| {
            let [_, _, backup] = script.get_members();
            saturate_server(script, backup);
            script.inject_fault(&[backup], FaultKind::StallDisk, stall_ms);
            script.submit_command("SET {o}:key value");
            script.run_for(300);
            assert_eq!(script.count_probe("replication_eviction_proposed") > 0, is_evicted, "{stall_ms} ms");
        });
    }
}
