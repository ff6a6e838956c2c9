//! Writes that outlast the timeout of a stock client, and connections whose input has ended.

use rushkv_sim::driver::{Endpoint, LinkEffect};
use rushkv_sim::plan::{FaultKind, Plan};

use crate::harness::{CRASH, MANAGERS, Script, run_adjusted_script, run_script};

#[test]
fn write_that_waited_out_a_freeze_gets_no_retryable_error() {
    let (forwarded, refused) = (["OK", "[2]", "2", "OK"], ["TIMEDOUT", "TIMEDOUT", "TIMEDOUT", "MOVED"]);
    for (freeze_ms, [set, exec, get, next_set]) in [(600, forwarded), (1_000, refused), (3_000, refused)] {
        run_script(|script| {
            let primary = script.get_primary();
            script.execute_command("SET {s}:a 1");
            let session = script.open_session(primary);
            script.inject_fault(&[primary], FaultKind::Freeze, freeze_ms);
            script.send_lines(session, "SET {late} 1\nMULTI\nINCR {late}\nEXEC\nGET {late}");
            script.execute_command("SET {s}:a 2");
            let replies = [(); 5].map(|()| script.read_session_text(session));
            assert_eq!(replies, [set, "OK", "QUEUED", exec, get], "{freeze_ms} ms");
            script.run_for(5);
            assert_eq!(script.execute_in_session(session, "SET {late} 1"), next_set);
        });
    }
}

#[test]
fn held_write_gets_no_retryable_error() {
    // The shorter cut ends in a redirect, and the longer one in the hold timeout.
    for (cut_ms, expected_for_read) in [(2_500, "MOVED"), (6_000, "TRYAGAIN")] {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            let (writer, reader) = (script.open_session(primary), script.open_session(primary));
            script.cut_link(&[primary], &[&MANAGERS[..], &[first, second]].concat(), cut_ms);
            script.execute_command("SET {s}:a 1");
            script.send_lines(writer, "SET {late} 1");
            script.send_lines(reader, "GET {late}");
            let reply = script.read_session_text(writer);
            // A write that was logged before the cut was noticed has no known outcome.
            assert!(reply == "TIMEDOUT" || reply == "UNCERTAIN", "{reply}");
            assert_eq!(script.read_session_text(reader), expected_for_read);
        });
    }
}

#[test]
fn write_that_waited_for_the_first_map_gets_no_retryable_error() {
    for cut_ms in [2_000, 6_000] {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            script.cut_link(&[second], &[&MANAGERS[..], &[primary, first]].concat(), cut_ms);
            script.inject_fault(&[second], CRASH, 10);
            script.run_for(300);
            let session = script.open_session(second);
            assert_eq!(script.execute_in_session(session, "SET {late} 1"), "TIMEDOUT");
        });
    }
}

#[test]
fn write_that_waited_out_a_freeze_is_applied_only_if_its_connection_is_open() {
    run_script(|script| {
        let members = script.get_members();
        let [closed, open] = [(); 2].map(|()| script.open_session(members[0]));
        // With every node frozen, the primary keeps its role.
        script.inject_fault(&[MANAGERS, members].concat(), FaultKind::Freeze, 2_000);
        script.run_for(1);
        script.send_lines(closed, "SET {late}:closed 1");
        script.send_lines(open, "SET {late}:open 1");
        script.run_for(1_000);
        script.simulation.world.close_client_end(closed);
        assert_eq!(script.read_session_text(open), "OK");
        script.run_for(500);
        assert_eq!(script.execute_in_session(open, "EXISTS {late}:closed"), "0");
    });
}

#[test]
fn half_closed_connection_gets_all_its_replies() {
    let limit_buffers = |plan: &mut Plan| {
        (plan.tuning.max_waiting_requests, plan.tuning.connection_output_bytes) = (16, 256);
        (plan.hardware.socket_buffer_bytes, plan.hardware.fragmentation_percent) = (512, 50);
    };
    run_adjusted_script(limit_buffers, |script| {
        let session = script.open_session(script.get_primary());
        script.send_lines(session, &"INCR {half}\nGET {half}\n".repeat(1_000));
        script.simulation.world.write_to_server(session, b"*2\r\n$4\r\nINCR");
        script.simulation.world.shut_down_client_output(session);
        for index in 2..2_002 {
            assert_eq!(script.read_session_text(session), (index / 2).to_string());
        }
        script.wait_for_session_end(session);
    });
}

#[test]
fn parked_pipeline_does_not_age_while_it_executes() {
    run_adjusted_script(
        |plan| (plan.tuning.max_requests_per_turn, plan.hardware.event_cost_ns) = (1, 200_000),
        |script| {
            let [primary, first, second] = script.get_members();
            let session = script.open_session(primary);
            // The whole pipeline is parked for less than the timeout of a late write, which then ends during its execution.
            script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 600);
            script.run_for(10);
            script.send_lines(session, &format!("{}INCR {{half}}", "GET {half}\n".repeat(2_000)));
            script.simulation.world.shut_down_client_output(session);
            let replies: Vec<_> = (0..=2_000).map(|_| script.read_session_text(session)).collect();
            assert_eq!(replies[2_000], "1");
        },
    );
}

#[test]
fn parked_pipeline_does_not_age_while_its_client_does_not_read() {
    let limit_buffers = |plan: &mut Plan| {
        (plan.tuning.connection_output_bytes, plan.hardware.socket_buffer_bytes) = (256, 512)
    };
    run_adjusted_script(limit_buffers, |script| {
        let primary = script.get_primary();
        let session = script.open_session(primary);
        script.execute_in_session(session, &format!("SET {{slow}}:page {}", "x".repeat(1_000)));
        let client = script.simulation.operator.endpoint;
        script.impair_link(&[primary], &[client], LinkEffect::DelayMs(6_000), 100);
        script.send_lines(session, &"GET {slow}:page\nINCR {slow}\n".repeat(5));
        for count in 1..=5 {
            assert_eq!(script.read_session_text(session).len(), 1_000);
            assert_eq!(script.read_session_text(session), count.to_string());
        }
    });
}

#[test]
fn close_before_a_reply_keeps_a_write_that_waits_for_a_round_trip() {
    // The write is parked, is parked behind a read, and stays in the input behind a barrier.
    for lines in
        ["SET {half} 1 EX 100", "GET {half}\nSET {half} 1", "WATCH {half}\nMULTI\nSET {half} 1\nEXEC"]
    {
        run_script(|script| {
            let [primary, first, second] = script.get_members();
            let [closed, open] = [(); 2].map(|()| script.open_session(primary));
            script.impair_link(&[first, second], &[primary], LinkEffect::DelayMs(2), 100);
            script.send_lines(closed, &format!("PING\n{lines}"));
            script.simulation.world.close_client_end(closed);
            script.run_for(200);
            assert_eq!(script.execute_in_session(open, "EXISTS {half}"), "1", "{lines:?} was dropped");
        });
    }
}

#[test]
fn blocking_pop_of_a_reset_connection_takes_no_element() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let [closed, open] = [(); 2].map(|()| script.open_session(primary));
        assert_eq!(script.execute_in_session(open, "RPUSH {half} element"), "1");
        script.impair_link(&[first, second], &[primary], LinkEffect::DelayMs(2), 100);
        script.send_lines(closed, "PING\nSET {half}:before 1 EX 100\nBLPOP {half} 0\nSET {half}:after 1");
        script.simulation.world.close_client_end(closed);
        script.run_for(100);
        let replies = ["{half}:before", "{half}", "{half}:after"]
            .map(|key| script.execute_in_session(open, &format!("EXISTS {key}")));
        assert_eq!(replies, ["1", "1", "0"]);
    });
}

#[test]
fn write_behind_unread_replies_does_not_start_after_a_late_reset() {
    // The write is parked under the first limit, and stays in the input under the second.
    for max_waiting_requests in [4_096, 2] {
        let limit_buffers = |plan: &mut Plan| {
            (plan.tuning.connection_output_bytes, plan.hardware.socket_buffer_bytes) = (256, 512);
            plan.tuning.max_waiting_requests = max_waiting_requests;
        };
        run_adjusted_script(limit_buffers, |script| {
            let (primary, client) = (script.get_primary(), script.simulation.operator.endpoint);
            let session = script.open_session(primary);
            script.execute_in_session(session, &format!("SET {{slow}}:page {}", "x".repeat(1_000)));
            script.impair_link(&[primary], &[client], LinkEffect::DelayMs(2_000), 100);
            script.send_lines(session, &format!("{}SET {{slow}} 1", "GET {slow}:page\n".repeat(5)));
            script.run_for(1_000);
            script.simulation.world.reset_connections(client);
            script.run_for(2_000);
            let session = script.open_session(primary);
            assert_eq!(script.execute_in_session(session, "EXISTS {slow}"), "0");
        });
    }
}

#[test]
fn blocked_command_of_a_closed_connection_takes_no_element() {
    run_script(|script| {
        let [closed, open, producer] = [(); 3].map(|()| script.open_session(script.get_primary()));
        script.send_lines(closed, "BLPOP {half} 0\nSET {half}:next 1");
        script.run_for(20);
        script.send_lines(open, "BLPOP {half} 0");
        script.simulation.world.close_client_end(closed);
        script.run_for(20);
        assert_eq!(script.execute_in_session(producer, "RPUSH {half} element"), "1");
        assert!(script.read_session_text(open).contains("element"));
        assert_eq!(script.execute_in_session(producer, "EXISTS {half}:next"), "0");
    });
}

#[test]
fn requests_behind_a_blocked_command_are_answered_after_a_half_close() {
    run_script(|script| {
        let [session, producer] = [(); 2].map(|()| script.open_session(script.get_primary()));
        assert_eq!(script.execute_in_session(producer, "RPUSH {half}:full element"), "1");
        script.send_lines(
            session,
            "BLPOP {half} 0.01\nLLEN {half}:full\nBLPOP {half}:full 0\nSET {half}:next 1\nPING",
        );
        script.simulation.world.shut_down_client_output(session);
        let replies = [(); 5].map(|()| script.read_session_text(session));
        assert_eq!(replies, ["TIMEDOUT", "1", "TIMEDOUT", "TIMEDOUT", "PONG"]);
        script.wait_for_session_end(session);
        assert_eq!(script.execute_in_session(producer, "EXISTS {half}:full {half}:next"), "1");
    });
}

#[test]
fn blocked_command_with_a_backlog_takes_no_element_after_its_input_has_ended() {
    run_script(|script| {
        let [closed, producer] = [(); 2].map(|()| script.open_session(script.get_primary()));
        script.send_lines(closed, &format!("BLPOP {{half}} 0{}", "\nPING".repeat(40_000)));
        script.run_for(5);
        script.simulation.world.shut_down_client_output(closed);
        script.run_for(20);
        assert_eq!(script.execute_in_session(producer, "RPUSH {half} element"), "1");
        assert_eq!(script.read_session_text(closed), "TIMEDOUT");
        assert_eq!(script.execute_in_session(producer, "LLEN {half}"), "1");
        script.simulation.world.close_client_end(closed);
    });
}

#[test]
fn buffered_write_does_not_start_after_an_outage_in_which_its_input_ended() {
    let limit_requests = |plan: &mut Plan| plan.tuning.max_waiting_requests = 16;
    // The write waits behind a barrier, behind the limit, and in the socket of a paused connection.
    for (command, command_count) in [("WATCH {late}", 1), ("GET {late}", 20), ("GET {late}", 10_000)] {
        run_adjusted_script(limit_requests, |script| {
            let [primary, first, second] = script.get_members();
            let session = script.open_session(primary);
            script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 2_000);
            script.run_for(100);
            script.send_lines(session, &format!("{command}\n").repeat(command_count));
            script.run_for(10);
            script.send_lines(session, "SET {late} 1");
            script.run_for(1_000);
            script.simulation.world.shut_down_client_output(session);
            let replies: Vec<_> = (0..=command_count).map(|_| script.read_session_text(session)).collect();
            assert_eq!(replies[command_count], "TIMEDOUT", "{command_count} times {command}");
        });
    }
}

#[test]
fn held_blocking_pop_does_not_start_after_its_input_has_ended() {
    run_script(|script| {
        let [primary, first, second] = script.get_members();
        let session = script.open_session(primary);
        assert_eq!(script.execute_in_session(session, "RPUSH {late} element"), "1");
        script.inject_fault(&[&MANAGERS[..], &[first, second]].concat(), FaultKind::Freeze, 2_000);
        script.run_for(100);
        script.send_lines(session, "BLPOP {late} 0");
        script.simulation.world.shut_down_client_output(session);
        assert_eq!(script.read_session_text(session), "TIMEDOUT");
    });
}

#[test]
fn write_does_not_start_from_the_long_queue_after_its_input_has_ended() {
    // Each of these writes needs a job and four fragments, and the slow disks commit few entries per second.
    run_adjusted_script(
        |plan| {
            (plan.tuning.page_elements, plan.tuning.reply_timeout_ms) = (2, Some(4_000));
            (plan.tuning.min_failure_timeout_ms, plan.tuning.max_failure_timeout_ms) = (400, 400);
        },
        |script| {
            let members = script.get_members();
            let sessions = [(); 16].map(|()| script.open_session(members[0]));
            script.inject_fault(&members, FaultKind::SlowDiskMs(25), 5_000);
            for (index, &session) in sessions.iter().enumerate() {
                script.send_lines(session, &format!("SET {{late}}:{index} {}", "x".repeat(40_000)));
                script.run_for(2);
            }
            script.simulation.world.shut_down_client_output(sessions[15]);
            let replies = sessions.map(|session| script.read_session_text(session));
            assert_eq!(replies[14..], ["OK", "TIMEDOUT"]);
        },
    );
}

#[test]
fn write_that_waited_out_a_stop_of_the_monotonic_clock_is_applied_only_if_its_connection_is_open() {
    run_script(|script| {
        let members = script.get_members();
        let [closed, open] = [(); 2].map(|()| script.open_session(members[0]));
        script.inject_fault(&[MANAGERS, members].concat(), FaultKind::Suspend, 2_000);
        script.run_for(1);
        script.send_lines(closed, "SET {late}:closed 1");
        script.send_lines(open, "SET {late}:open 1");
        script.run_for(1_000);
        script.simulation.world.shut_down_client_output(closed);
        assert_eq!([closed, open].map(|session| script.read_session_text(session)), ["TIMEDOUT", "OK"]);
    });
}

/// Suspends `machines` for 2 s, and runs until 100 ms into that. No clock of theirs shows it afterwards.
fn stop_all_clocks(script: &mut Script, machines: &[Endpoint]) {
    script.inject_fault(machines, FaultKind::Suspend, 2_000);
    script.run_for(100);
    machines.iter().for_each(|&machine| script.simulation.world.clocks[machine].wall_offset_ms -= 2_000);
}

#[test]
fn abandoned_write_does_not_pass_a_later_one_after_a_stop_of_all_clocks() {
    // The write waits for a round trip, behind a read, behind a barrier, or behind unread input.
    let unread_input = format!("{}SET {{late}} 1", "PING\n".repeat(20_000));
    for lines in [
        "SET {late} 1 EX 100",
        "GET {late}\nSET {late} 1",
        "GET {late}\nWAIT 0 0\nSET {late} 1",
        &unread_input,
    ] {
        for (later_write, expected) in [("SET {late} 2", "2"), ("DEL {late}", "null")] {
            run_script(|script| {
                let members = script.get_members();
                let [abandoned, later] = [(); 2].map(|()| script.open_session(members[0]));
                // The keys of the load expire first.
                script.run_for(2_000);
                script.execute_in_session(later, "SET {late} 0");
                stop_all_clocks(script, &[MANAGERS, members].concat());
                script.send_lines(abandoned, lines);
                script.simulation.world.shut_down_client_output(abandoned);
                script.run_for(1_000);
                script.execute_in_session(later, later_write);
                script.wait_until(|script| script.simulation.operator.sessions[&abandoned].1);
                assert_eq!(script.execute_in_session(later, "GET {late}"), expected, "{:.40?}", lines);
            });
        }
    }
}

#[test]
fn concurrent_clients_that_send_and_close_all_write_one_key() {
    run_script(|script| {
        let primary = script.get_primary();
        let sessions = [(); 8].map(|()| script.open_session(primary));
        script.inject_fault(&[primary], FaultKind::Freeze, 10);
        for session in sessions {
            script.send_lines(session, "INCR {half}");
            script.simulation.world.shut_down_client_output(session);
            script.run_for(1);
        }
        let mut replies = sessions.map(|session| script.read_session_text(session));
        replies.sort();
        assert_eq!(replies, ["1", "2", "3", "4", "5", "6", "7", "8"]);
    });
}

#[test]
fn write_that_waited_out_a_stop_of_both_clocks_of_its_server_is_applied_only_if_its_connection_is_open() {
    run_script(|script| {
        let primary = script.get_primary();
        let [closed, open, later] = [(); 3].map(|()| script.open_session(primary));
        // The partition becomes idle, so its primary keeps the role.
        script.run_for(3_000);
        script.inject_fault(&MANAGERS, FaultKind::Freeze, 2_000);
        script.inject_fault(&[primary], FaultKind::Suspend, 2_000);
        script.run_for(100);
        script.simulation.world.clocks[primary].wall_offset_ms -= 2_000;
        script.send_lines(closed, "SET {late}:closed 1");
        script.send_lines(open, "SET {late}:open 1");
        script.simulation.world.shut_down_client_output(closed);
        assert_eq!([closed, open].map(|session| script.read_session_text(session)), ["TIMEDOUT", "OK"]);
        script.run_for(10);
        script.send_lines(later, "SET {late}:closed 2 NX");
        script.simulation.world.shut_down_client_output(later);
        assert_eq!(script.read_session_text(later), "OK");
    });
}

#[test]
fn busy_primary_whose_clocks_both_stopped_keeps_an_abandoned_write_before_a_later_one() {
    for paused_count in [1, 3] {
        run_script(|script| {
            let members @ [primary, first, second] = script.get_members();
            let [closed, open] = [(); 2].map(|()| script.open_session(primary));
            script.run_load(300);
            if paused_count == 1 {
                script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
            }
            // The requests precede the frames that show the stop.
            script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 2_005);
            stop_all_clocks(script, &members[..paused_count]);
            script.send_lines(closed, "SET {late} 1 EX 100");
            script.simulation.world.shut_down_client_output(closed);
            script.run_for(1_000);
            assert_eq!(script.execute_in_session(open, "SET {late} 2"), "OK");
            script.read_session_text(closed);
            assert_eq!(script.execute_in_session(open, "GET {late}"), "2");
        });
    }
}

#[test]
fn busy_primary_whose_clocks_both_stopped_applies_a_write_only_if_its_connection_is_open() {
    // Either the backups or the manager show the stop.
    for paused_count in [1, 3] {
        run_script(|script| {
            let members @ [primary, first, second] = script.get_members();
            let [closed, open] = [(); 2].map(|()| script.open_session(primary));
            script.run_load(300);
            if paused_count == 1 {
                script.inject_fault(&MANAGERS, FaultKind::Freeze, 3_000);
            }
            // The requests precede the frames that show the stop.
            script.impair_link(&[first, second], &[primary], LinkEffect::Hold, 2_005);
            stop_all_clocks(script, &members[..paused_count]);
            script.send_lines(closed, "INCR {late}:closed");
            script.send_lines(open, "INCR {late}:open");
            script.simulation.world.shut_down_client_output(closed);
            assert_eq!([closed, open].map(|session| script.read_session_text(session)), ["TIMEDOUT", "1"]);
        });
    }
}

#[test]
fn later_write_waits_for_one_whose_client_has_just_ended_its_input() {
    run_script(|script| {
        let primary = script.get_primary();
        let [closed, open] = [(); 2].map(|()| script.open_session(primary));
        script.run_load(100);
        script.inject_fault(&[primary], FaultKind::Freeze, 10);
        script.send_lines(closed, "INCR {half}\nINCR {half}");
        script.simulation.world.shut_down_client_output(closed);
        script.run_for(1);
        script.send_lines(open, "INCR {half}");
        assert_eq!([closed, closed, open].map(|session| script.read_session_text(session)), ["1", "2", "3"]);
    });
}

#[test]
fn own_write_of_a_half_closed_connection_does_not_supersede_its_flush() {
    // A backup forwards the write behind a script.
    for (member_index, prefix) in [(0, "PING"), (1, "EVAL_RO return(1) 1 {a}")] {
        let mut script = Script::start_cluster(1, |_| {});
        script.run_for(3_000);
        let session = script.open_session(script.get_members()[member_index]);
        script.send_lines(session, &format!("{prefix}\nSET {{a}} 1\nFLUSHALL"));
        script.simulation.world.shut_down_client_output(session);
        script.read_session_text(session);
        assert_eq!([(); 2].map(|()| script.read_session_text(session)), ["OK"; 2], "{prefix}");
    }
}

#[test]
fn promoted_backup_does_not_apply_the_write_of_a_half_closed_connection_behind_a_later_one() {
    let mut script = Script::start_cluster(1, |_| {});
    script.run_for(3_000);
    let [primary, backups @ ..] = script.get_members();
    let (open, sessions) = (script.open_session(primary), backups.map(|backup| script.open_session(backup)));
    // Each count takes a round trip to the primary, and delays the write.
    script.impair_link(&backups, &[primary], rushkv_sim::driver::LinkEffect::DelayMs(10), 100);
    for session in sessions {
        script.send_lines(session, &format!("{}SET {{a}} old", "RKV.DBSIZE\n".repeat(5)));
        script.simulation.world.shut_down_client_output(session);
    }
    script.run_for(3);
    assert_eq!(script.execute_in_session(open, "SET {a} new"), "OK");
    script.inject_fault(&[primary], crate::harness::CRASH, 10_000);
    script.run_for(5_000);
    let reader = script.open_session(script.get_primary());
    assert_eq!(script.execute_in_session(reader, "GET {a}"), "new");
}
