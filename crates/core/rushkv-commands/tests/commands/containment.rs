//! A panic in a command fails only its request, and any other panic ends the process.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rushkv_commands::{PANIC_ERROR, install_panic_hook};
use rushkv_resp::native::Envelope;

use crate::partition::{Partition, format_reply, split_words};
use crate::scripts::run_script;

const CHILD_VARIABLE: &str = "RUSHKV_TEST_PANIC_CHILD";
const SIGABRT: i32 = 6;

fn check_panicking_requests() {
    let (mut partition, expected) = (Partition::default(), format!("-{PANIC_ERROR}"));
    partition.panicking_key = Some(b"{t}key");
    assert_eq!(partition.run_lines(&["INCR {t}count", "GET {t}key"], &[]), expected);
    for call in ["redis.call('GET', KEYS[1])", "pcall(pcall, redis.pcall, 'GET', KEYS[1])"] {
        let source = format!("redis.call('INCR', '{{t}}count') {call} return 1");
        assert_eq!(run_script(&mut partition, &source), expected);
    }
    assert_eq!(run_script(&mut partition, "return redis.call('INCR', '{t}count')"), ":1");

    // A delayed copy of an enveloped write must not apply after the error.
    let envelope = Envelope { client_id: 7, session_slot: 1, sequence: 1, expires_at: 100 };
    for panicking_key in [&b"{t}key"[..], b"other"] {
        partition.panicking_key = Some(panicking_key);
        assert_eq!(
            format_reply(&partition.run_command(&split_words("INCR {t}key"), Some(envelope))),
            expected
        );
    }
}

/// The hook belongs to the whole process, so the test runs itself as a child.
#[test]
fn only_a_panic_outside_a_command_aborts() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        install_panic_hook();
        check_panicking_requests();
        println!("all requests were answered");
        let _ = std::thread::spawn(|| panic!("an invariant is broken")).join();
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "--nocapture", "containment::only_a_panic_outside_a_command_aborts"])
        .env(CHILD_VARIABLE, "1")
        .current_dir(&directory)
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("all requests were answered"), "{output:?}");
    assert_eq!(output.status.signal(), Some(SIGABRT), "{output:?}");
}
