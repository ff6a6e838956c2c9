//! A stopping server closes a connection only when no library would repeat a write because of that.

use rushkv_sim::driver::LinkEffect;
use rushkv_sim::plan::FaultKind;
use rushkv_types::driver::ConnectionId;

use crate::harness::{MANAGERS, POWER_LOSS, Script};

fn is_closed(script: &Script, session: ConnectionId) -> bool {
    script.simulation.operator.sessions[&session].1
}

#[test]
fn stopping_server_delivers_the_replies_of_a_slow_client() {
    for delay_ms in [2_000, 6_000, 20_000] {
        let mut script = Script::start_cluster(1, |plan| plan.hardware.socket_buffer_bytes = 1 << 10);
        let (primary, client) = (script.get_primary(), script.simulation.operator.endpoint);
        let session = script.open_session(primary);
        script.impair_link(&[primary], &[client], LinkEffect::Hold, delay_ms);
        script.send_lines(session, &format!("ECHO {}\nINCR {{p}}", "v".repeat(4096)));
        script.run_for(50);
        script.inject_fault(&[primary], FaultKind::Shutdown, 30_000);
        script.run_for(delay_ms + 200);
        assert!(script.simulation.cluster.get_server(primary).is_none(), "the server has not exited");
        let input = &script.simulation.operator.sessions[&session].0;
        assert!(input.ends_with(b":1\r\n"), "the reply of the applied write is missing after {delay_ms} ms");
    }
}

#[test]
fn stopping_server_waits_only_for_an_arriving_pipeline_with_a_write() {
    for (command, value_bytes, expected_counts) in
        [("RPUSH {p}", 4_000, 80..81), ("RPUSH {p}", 10, 5..10), ("ECHO", 4_000, 5..10)]
    {
        let mut script = Script::start_cluster(1, |_| {});
        let (primary, request) = (script.get_primary(), format!("{command} {}", "v".repeat(value_bytes)));
        let session = script.open_session(primary);
        script.execute_in_session(session, &request);
        script.inject_fault(&[primary], FaultKind::Shutdown, 20_000);
        let mut request_count = 0;
        while request_count < 80 && !is_closed(&script, session) {
            script.send_lines(session, &request);
            script.run_for(100);
            request_count += 1;
        }
        assert!(
            expected_counts.contains(&request_count),
            "{request_count} times {command} of {value_bytes} bytes"
        );
        script.run_for(600);
        assert!(script.simulation.cluster.get_server(primary).is_none(), "the server has not exited");
    }
}

#[test]
fn stopping_server_waits_for_a_pipeline_that_pauses_within_a_request() {
    let mut script = Script::start_cluster(1, |_| {});
    let primary = script.get_primary();
    let [session, idle_session] = [(); 2].map(|()| script.open_session(primary));
    script.simulation.world.write_to_server(session, b"INCR {p}\nECHO ");
    assert_eq!(script.read_session_text(session), "1");
    script.inject_fault(&[primary], FaultKind::Shutdown, 20_000);
    script.run_for(8_000);
    assert_eq!([session, idle_session].map(|session| is_closed(&script, session)), [false, true]);
    assert_eq!(script.execute_in_session(session, "end"), "end");
    script.wait_for_session_end(session);
}

#[test]
fn primary_that_cannot_hand_over_ends_its_blocked_commands_and_starts_no_write() {
    let mut script = Script::start_cluster(1, |_| {});
    let primary = script.get_primary();
    let [consumer, writer] = [(); 2].map(|()| script.open_session(primary));
    script.send_lines(consumer, "BLPOP {q} 0");
    script.simulation.world.write_to_server(writer, b"INCR {p}\nINCR ");
    assert_eq!(script.read_session_text(writer), "1");
    script.inject_fault(&MANAGERS, FaultKind::Freeze, 10_000);
    script.inject_fault(&[primary], FaultKind::Shutdown, 20_000);
    assert_eq!(script.read_session_text(consumer), "TRYAGAIN");
    let reply = script.execute_in_session(writer, "{p}");
    assert!(reply == "TRYAGAIN" || reply == "TIMEDOUT", "{reply}");
    script.wait_for_session_end(writer);
}

#[test]
fn stopping_server_that_is_the_last_verified_member_admits_the_restarted_ones() {
    let mut script = Script::start_cluster(1, |plan| plan.hardware.socket_buffer_bytes = 1 << 10);
    let ([primary, stopping, evicted], client) = (script.get_members(), script.simulation.operator.endpoint);
    script.evict_backup(evicted, 500);
    script.inject_fault(&[evicted], POWER_LOSS, 1_500);
    // An undelivered reply keeps the stopping server running.
    let session = script.open_session(stopping);
    script.impair_link(&[stopping], &[client], LinkEffect::Hold, 25_000);
    script.send_lines(session, &format!("ECHO {}", "v".repeat(4096)));
    script.run_for(50);
    script.inject_fault(&[stopping], FaultKind::Shutdown, 30_000);
    script.run_for(50);
    script.inject_fault(&[primary], POWER_LOSS, 100);
    script.check_service();
    assert!(script.simulation.cluster.get_server(stopping).is_some(), "the server has exited");
}

#[test]
fn primary_that_cannot_hand_over_waits_for_a_silence_only_once_in_a_long_pipeline() {
    const WRITE_COUNT: usize = 400;
    let mut script = Script::start_cluster(1, |plan| plan.tuning.max_waiting_requests = 8);
    let primary = script.get_primary();
    let [consumer, writer] = [(); 2].map(|()| script.open_session(primary));
    script.send_lines(consumer, "BLPOP {q} 0");
    script.simulation.world.write_to_server(writer, b"INCR {p}\nINCR ");
    assert_eq!(script.read_session_text(writer), "1");
    script.inject_fault(&MANAGERS, FaultKind::Freeze, 30_000);
    script.inject_fault(&[primary], FaultKind::Shutdown, 30_000);
    assert_eq!(script.read_session_text(consumer), "TRYAGAIN");
    script.send_lines(writer, &format!("{{r}}{}", "\nINCR {r}".repeat(WRITE_COUNT - 1)));
    script.run_for(2_000);
    assert!(script.simulation.cluster.get_server(primary).is_none(), "the server has not exited");
    for _ in 0..WRITE_COUNT {
        let reply = script.read_session_text(writer);
        assert!(reply == "TRYAGAIN" || reply == "TIMEDOUT", "{reply}");
    }
}

#[test]
#[should_panic(expected = "the request in flight has no reply")]
fn known_issue_request_in_flight_at_a_stop_gets_a_connection_error() {
    let mut script = Script::start_cluster(1, |_| {});
    let (primary, client) = (script.get_primary(), script.simulation.operator.endpoint);
    let session = script.open_session(primary);
    assert_eq!(script.execute_in_session(session, "PING"), "PONG");
    script.impair_link(&[client], &[primary], LinkEffect::DelayMs(100), 10_000);
    script.inject_fault(&[primary], FaultKind::Shutdown, 20_000);
    while !is_closed(&script, session) {
        script.send_lines(session, "PING");
        script.wait_until(|script| {
            is_closed(script, session) || !script.simulation.operator.sessions[&session].0.is_empty()
        });
        assert!(
            !script.simulation.operator.sessions[&session].0.is_empty(),
            "the request in flight has no reply"
        );
        assert_eq!(script.read_session_text(session), "PONG");
    }
}
