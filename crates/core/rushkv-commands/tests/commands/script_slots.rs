//! Scripts that declare no key.

use rushkv_commands::resolve_command;
use rushkv_resp::split_arguments;

use crate::partition::{Partition, format_reply, split_words};

/// Runs `line` as a server does, and returns the key that routes it and the reply.
fn run_routed_script(partition: &mut Partition, line: &str) -> (String, String) {
    let arguments = split_words(line);
    let frame = partition.scripts.declare_first_key(resolve_command(&arguments).unwrap(), 0);
    let routed_arguments = frame.as_deref().map(split_arguments);
    let key = routed_arguments.as_ref().map_or(String::new(), |arguments| format_reply(arguments[1]));
    (key, format_reply(&partition.run_command(routed_arguments.as_deref().unwrap_or(&arguments), None)))
}

#[test]
fn script_runs_in_the_slot_of_its_first_key() {
    let mut partition = Partition::default();
    for (line, expected_key, expected_reply) in [
        ("EVAL redis.call('SET',ARGV[1],#KEYS)return(redis.call('INCR',ARGV[2])) 0 {t}a {t}b", "{t}a", ":1"),
        ("EVAL_RO return(redis.call('GET',ARGV[1])) 0 {t}a", "{t}a", "$1 0"),
        ("EVAL_RO return(redis.call('DEL',ARGV[1])) 0 {t}a", "", "-ERR Write commands"),
        (
            "EVAL redis.call('DEL',ARGV[1])redis.call('DEL',ARGV[2]) 0 {t}a other",
            "{t}a",
            "-ERR Script attempted",
        ),
        ("EVAL return(redis.call('EXISTS',KEYS[1])) 1 {t}a", "", ":1"),
        ("EVAL while(1)do\tend 0", "", "-ERR"),
        ("EVAL return(7) 0", "", ":7"),
    ] {
        let (key, reply) = run_routed_script(&mut partition, line);
        assert!(key == expected_key && reply.starts_with(expected_reply), "{line}: {key} {reply}");
    }
    assert!(
        partition.run_line("RKV.INSLOT_RO {t}a RUN EVAL return(1) 0").starts_with("-ERR 'eval' cannot run")
    );
}

#[test]
#[should_panic(expected = "outside the hash slot")]
fn known_issue_script_without_declared_keys_fails_after_much_work_before_its_first_key() {
    let line = "EVAL for\tindex=1,1e6\tdo\tend\treturn(redis.call('INCR',ARGV[1])) 0 key";
    assert_eq!(run_routed_script(&mut Partition::default(), line).1, ":1");
}

#[test]
fn error_names_the_command_that_is_missing() {
    let reply = Partition::default().run_line("EVAL redis.call('GEOPOS',KEYS[1]) 1 k");
    assert!(reply.starts_with("-ERR RushKV lacks the command 'GEOPOS'"), "{reply}");
}
