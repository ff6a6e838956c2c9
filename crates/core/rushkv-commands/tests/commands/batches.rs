//! Batches: which prefix runs, and that the rest has no effect.

use rushkv_commands::{AwaitedKeys, RequestBody, resolve_command};
use rushkv_resp::native::{Batch, Envelope, Predecessor};

use crate::partition::{Partition, format_reply, split_words};

/// Runs the commands in `text`, which semicolons separate, with `sequence` as the session slot too.
fn run_batch(partition: &mut Partition, sequence: u32, batch: Batch, text: &str) -> String {
    let arguments: Vec<_> = text.split("; ").map(split_words).collect();
    let commands: Vec<_> = arguments.iter().map(|arguments| resolve_command(arguments).unwrap()).collect();
    let envelope =
        Envelope { client_id: 7, session_slot: sequence, sequence: sequence.into(), expires_at: 100 };
    format_reply(&partition.run_request(RequestBody::Batch(&commands, batch), Some(envelope)))
}

fn limit_replies(max_reply_bytes: u32) -> Batch {
    Batch { max_reply_bytes, predecessor: None }
}

#[test]
fn step_whose_reply_does_not_fit_has_no_effect_also_on_a_retry() {
    for is_cold in [false, true] {
        let mut partition = Partition::default();
        partition.run_line("SET k 0123456789");
        partition.is_cold = is_cold;
        let text = "INCR n; MULTI; INCR n; GETDEL k; EXEC; INCR n";
        assert_eq!(run_batch(&mut partition, 1, limit_replies(3), text), ":4");
        assert_eq!(run_batch(&mut partition, 2, limit_replies(28), text), "*1 :1");
        assert_eq!(run_batch(&mut partition, 2, limit_replies(1000), text), "*1 :1");
        partition.check_script(&[("GET n", "$1 1"), ("EXISTS k", ":1")]);
        assert_eq!(run_batch(&mut partition, 3, limit_replies(29), text), "*2 :2 *2 :3 $10 0123456789");
    }
}

#[test]
fn batch_runs_only_after_all_of_its_predecessor() {
    let follow_batch = |sequence: u32| Batch {
        predecessor: Some(Predecessor { session_slot: sequence, sequence: sequence.into(), step_count: 2 }),
        ..limit_replies(8)
    };
    let (mut partition, text) = (Partition::default(), "INCR n; INCR n");
    assert_eq!(run_batch(&mut partition, 2, follow_batch(1), text), "*0");
    assert_eq!(run_batch(&mut partition, 1, limit_replies(8), text), "*2 :1 :2");
    // The refusal is final, because the client may already have sent the commands again.
    assert_eq!(run_batch(&mut partition, 2, follow_batch(1), text), "*0");
    assert_eq!(run_batch(&mut partition, 3, follow_batch(2), text), "*0");
    assert_eq!(run_batch(&mut partition, 4, follow_batch(1), "INCR n; GET n"), "*1 :3");
    assert_eq!(run_batch(&mut partition, 5, follow_batch(4), text), "*0");
}

#[test]
fn batch_waits_with_its_predecessor_for_the_confirmation_of_the_time() {
    let mut partition = Partition::default();
    partition.run_line("SET n 0 PX 1000");
    let predecessor = Some(Predecessor { session_slot: 1, sequence: 1, step_count: 1 });
    for (is_time_unconfirmed, expected_replies) in [(true, ["", ""]), (false, ["*1 :1", "*1 :2"])] {
        partition.is_time_unconfirmed = is_time_unconfirmed;
        let first_reply = run_batch(&mut partition, 1, limit_replies(8), "INCR n");
        let second_reply = run_batch(&mut partition, 2, Batch { predecessor, ..limit_replies(8) }, "INCR n");
        assert_eq!([first_reply, second_reply], expected_replies);
    }
}

#[test]
fn batch_ends_when_it_reveals_its_own_version() {
    for (command, expected) in [
        ("RKV.VERSION n", "*2 :1 :1"),
        ("RKV.IFVERSION n 0 GET n", "*2 :1 -CONFLICT key is at version 1, expected 0"),
        ("RKV.VERSION other", "*3 :1 :0 :2"),
    ] {
        let text = format!("INCR n; {command}; INCR n");
        assert_eq!(run_batch(&mut Partition::default(), 1, limit_replies(1000), &text), expected);
    }
}

#[test]
fn batch_ends_only_after_a_script_that_writes_an_awaited_key() {
    #[derive(Debug)]
    struct QueueKey;
    impl AwaitedKeys for QueueKey {
        fn contains_key(&self, key: &[u8]) -> bool {
            key == b"{n}queue"
        }
    }
    let mut partition = Partition::default();
    partition.awaited_keys = Some(&QueueKey);
    let push = "EVAL return(redis.call('RPUSH',ARGV[1],1)) 1 n";
    let text = format!("{push} n; {push} n; {push} {{n}}queue; {push} n");
    assert_eq!(run_batch(&mut partition, 1, limit_replies(1000), &text), "*3 :1 :2 :1");
}

#[test]
fn batch_continues_behind_an_unknown_script_unless_it_is_forwarded() {
    let text = format!("EVALSHA {} 1 n; INCR n", "0".repeat(40));
    let reply = run_batch(&mut Partition::default(), 1, limit_replies(1000), &text);
    assert_eq!(reply, "*2 -NOSCRIPT No matching script. :1");
}

#[test]
fn forwarded_batch_ends_before_an_unknown_script() {
    let (mut partition, call) = (Partition::default(), format!("EVALSHA {} 1 n", "0".repeat(40)));
    partition.requests_scripts = true;
    assert_eq!(
        run_batch(&mut partition, 1, limit_replies(1000), &format!("INCR n; {call}; INCR n")),
        "*1 :1"
    );
    let reply = run_batch(&mut partition, 2, limit_replies(1000), &format!("{call}; INCR n"));
    assert_eq!(reply, "-NOSCRIPT No matching script.");
    let predecessor = Some(Predecessor { session_slot: 2, sequence: 2, step_count: 2 });
    assert_eq!(run_batch(&mut partition, 3, Batch { predecessor, ..limit_replies(1000) }, "INCR n"), "*0");
}

#[test]
fn full_disk_refuses_only_the_steps_that_add_data() {
    for is_cold in [false, true] {
        let (mut partition, batch) = (Partition::default(), limit_replies(1000));
        assert_eq!(run_batch(&mut partition, 1, batch, "RKV.ONCE n a INCR n; SET k v"), "*2 :1 +OK");
        (partition.is_cold, partition.full_disk_error) = (is_cold, Some("OOM"));
        assert_eq!(run_batch(&mut partition, 1, batch, "RKV.ONCE n a INCR n; SET k v"), "*2 :1 +OK");
        assert_eq!(run_batch(&mut partition, 2, batch, "INCR n; RKV.ONCE n b INCR n"), "-OOM");
        assert!(partition.mutations.is_empty());
        let text = "INCR n; RKV.ONCE n a INCR n; MULTI; DEL n; INCR n; EXEC; GET n; DEL k";
        assert_eq!(run_batch(&mut partition, 3, batch, text), "*5 -OOM :1 -OOM $1 1 :1");
    }
}

#[test]
fn refused_transaction_ends_its_batch_and_keeps_the_earlier_steps() {
    let error = "-ERR value size of 8388609 bytes exceeds the limit of 8388608 bytes";
    for is_cold in [false, true] {
        let mut partition = Partition::default();
        partition.is_cold = is_cold;
        let text = "SETRANGE k 8388608 v; INCR n; MULTI; INCR n; SETRANGE k 8388608 v; EXEC; GET n";
        assert_eq!(run_batch(&mut partition, 1, limit_replies(1000), text), format!("*3 {error} :1 {error}"));
        partition.check_script(&[("GET n", "$1 1")]);
    }
}
