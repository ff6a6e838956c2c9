//! Blocked readers of streams, and the ids of a stream after a failover.

use rushkv_sim::plan::FaultKind;
use rushkv_types::driver::ConnectionId;

use crate::harness::{Script, run_script};

fn block_reader(script: &mut Script, command: &str) -> ConnectionId {
    let session = script.open_session(script.get_primary());
    // Both commands are in one segment.
    assert_eq!(script.execute_in_session(session, &format!("PING\n{command}")), "PONG");
    session
}

fn format_read(id: &str, value: &str) -> String {
    format!(r#"[["{{s}}",[["{id}",["f","{value}"]]]]]"#)
}

#[test]
fn entry_reaches_every_reader_and_one_consumer_of_each_group() {
    run_script(|script| {
        let producer = script.open_session(script.get_primary());
        for command in ["XADD {s} 1 f old", "XGROUP CREATE {s} g $", "XGROUP CREATE {s} h $"] {
            script.execute_in_session(producer, command);
        }
        let [distant, first, second, other_group, reader] = [
            "XREAD BLOCK 0 STREAMS {s} 2",
            "XREADGROUP GROUP g first BLOCK 0 STREAMS {s} >",
            "XREADGROUP GROUP g second BLOCK 0 STREAMS {s} >",
            "XREADGROUP GROUP h first BLOCK 0 STREAMS {s} >",
            "XREAD BLOCK 0 STREAMS {s}:absent {s} $ $",
        ]
        .map(|command| block_reader(script, command));
        // The readers outlast several rechecks.
        script.run_for(3_000);
        script.execute_in_session(producer, "SET {s}:absent value");
        script.execute_in_session(producer, "DEL {s}:absent");
        for (id, value, sessions) in
            [("2-0", "a", &[first, other_group, reader][..]), ("3-0", "b", &[distant, second])]
        {
            script.execute_in_session(producer, &format!("XADD {{s}} {id} f {value}"));
            for &session in sessions {
                assert_eq!(script.read_session_text(session), format_read(id, value));
            }
        }
    });
}

#[test]
fn entry_causes_one_needless_attempt_for_all_other_consumers_of_a_group() {
    const CONSUMER_COUNT: u64 = 30;
    run_script(|script| {
        let producer = script.open_session(script.get_primary());
        script.execute_in_session(producer, "XGROUP CREATE {s} g $ MKSTREAM");
        let consumers: Vec<_> = (0..CONSUMER_COUNT)
            .map(|index| {
                block_reader(script, &format!("XREADGROUP GROUP g c{index} COUNT 1 BLOCK 0 STREAMS {{s}} >"))
            })
            .collect();
        script.run_for(100);
        for (id, consumer) in (1..).zip(consumers) {
            script.execute_in_session(producer, &format!("XADD {{s}} {id} f value"));
            assert_eq!(script.read_session_text(consumer), format_read(&format!("{id}-0"), "value"));
        }
        assert_eq!(script.count_probe("server_woken_request_blocked"), CONSUMER_COUNT - 1);
    });
}

#[test]
fn blocked_consumer_fails_when_its_group_ends() {
    for command in ["DEL {s}", "PEXPIRE {s} 100", "XGROUP DESTROY {s} g", "RKV.PARTITION 0 FLUSHALL"] {
        let mut script = Script::start_cluster(1, |_| {});
        let session = script.open_session(script.get_primary());
        script.execute_in_session(session, "XGROUP CREATE {s} g $ MKSTREAM");
        let consumer = block_reader(&mut script, "XREADGROUP GROUP g c BLOCK 0 STREAMS {s} >");
        script.execute_in_session(session, command);
        assert_eq!(script.read_session_text(consumer), "NOGROUP", "{command}");
    }
}

/// The server cannot tell a repeated command from a new one.
#[test]
#[should_panic(expected = "the reader has missed an entry")]
fn known_issue_repeated_read_of_new_entries_misses_those_of_a_failover() {
    run_script(|script| {
        const READ: &str = "XREAD COUNT 1 BLOCK 0 STREAMS {s} $";
        block_reader(script, READ);
        script.inject_fault(&[script.get_primary()], crate::harness::CRASH, 5_000);
        script.execute_command("XADD {s} 1 f first");
        script.run_for(500);
        let reader = block_reader(script, READ);
        // Otherwise the read is concurrent with the next entry, and may resolve `$` after it.
        script.run_for(50);
        script.execute_command("XADD {s} 2 f second");
        assert_eq!(
            script.read_session_text(reader),
            format_read("1-0", "first"),
            "the reader has missed an entry"
        );
    });
}

#[test]
fn ids_and_acknowledgements_survive_a_failover() {
    run_script(|script| {
        let primary = script.get_primary();
        let session = script.open_session(primary);
        // The id is ahead of every clock, as after a primary whose clock was wrong.
        for command in [
            "XADD {s} 9000000000000 f a",
            "XADD {s} * f b",
            "XGROUP CREATE {s} g 0",
            "XREADGROUP GROUP g c STREAMS {s} >",
            "XACK {s} g 9000000000000-0",
            "XTRIM {s} MAXLEN 0",
        ] {
            script.execute_in_session(session, command);
        }
        script.inject_fault(&[primary], FaultKind::Freeze, 10_000);
        script.run_for(5_000);
        let session = script.open_session(script.get_primary());
        assert_eq!(script.execute_in_session(session, "XADD {s} * f c"), "9000000000000-2");
        let expected = r#"[1,"9000000000000-1","9000000000000-1",[["c","1"]]]"#;
        assert_eq!(script.execute_in_session(session, "XPENDING {s} g"), expected);
    });
}
