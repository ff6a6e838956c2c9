//! What `CLUSTER` and `INFO` report.

use rushkv_types::driver::ConnectionId;

use crate::harness::Script;

/// Requires each reply to contain its text the given number of times.
#[track_caller]
fn assert_occurrences(script: &mut Script, session: ConnectionId, checks: &[(&str, &str, usize)]) {
    for &(command, text, expected_count) in checks {
        let reply = script.execute_in_session(session, command);
        assert_eq!(reply.matches(text).count(), expected_count, "{text} in {reply}");
    }
}

#[test]
fn information_counts_expiring_keys_and_blocked_clients() {
    // The flush would fail the history check, so this script ends without it.
    let script = &mut Script::start_cluster(1, |_| {});
    let [session, blocked_session] = [(); 2].map(|()| script.open_session(script.get_primary()));
    for command in ["FLUSHALL", "SET permanent 1", "SET expiring 1 EX 100"] {
        assert_eq!(script.execute_in_session(session, command), "OK");
    }
    script.send_lines(blocked_session, "BLPOP absent 0");
    script.run_for(50);
    assert_occurrences(
        script,
        session,
        &[("INFO", "keys=2,expires=1,", 1), ("INFO", "blocked_clients:1", 1)],
    );
}
