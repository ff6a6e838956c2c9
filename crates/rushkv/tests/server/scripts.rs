//! Scripts on a running cluster: the cache, long scripts, and blocked clients.

use std::io::Write;

use crate::common::PlainClient;
use crate::reconfiguration::{list_other_servers, wait_for_parked_requests};
use crate::{find_primary, start_single_partition_cluster};

#[test]
fn script_cache_belongs_to_one_server_and_long_scripts_run_in_jobs() {
    let cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let mut client = PlainClient::connect(&primary);
    let source = r#""for i = 1, ARGV[1] do redis.call('RPUSH', KEYS[1] .. ':jobs', i) end return 1""#;
    let digest = client.execute_command(&format!("SCRIPT LOAD {source}"));
    let mut backup =
        PlainClient::connect(&cluster.get_node(&list_other_servers(&cluster, &primary)[0]).address);
    backup.assert_replies(&[
        (&format!("SCRIPT EXISTS {digest}"), "[0]"),
        (&format!("EVALSHA {digest} 1 {{q}} 1"), "-MOVED"),
        ("SCRIPT LOAD (", "-ERR Error compiling script"),
    ]);

    let mut consumer = PlainClient::connect(&primary);
    consumer.stream.write_all(b"BLPOP {q}:jobs 0\r\n").unwrap();
    wait_for_parked_requests(&mut client, 1);
    client.assert_replies(&[(&format!("EVALSHA {digest} 1 {{q}} 20000"), "1")]);
    assert_eq!(consumer.read_reply().unwrap(), "[{q}:jobs 1]");
    client.assert_replies(&[
        (r#"EVAL "local sum = 0 for i = 1, 1e6 do sum = sum + i end return sum" 0"#, "500000500000"),
        (
            r#"EVAL "redis.call('DEL', KEYS[1]) string.rep('x', 1e9)" 1 {q}:jobs"#,
            "-ERR script exceeds the limit",
        ),
        ("MULTI", "OK"),
        (&format!("EVALSHA {digest} 1 {{q}} 2"), "QUEUED"),
        (r#"EVAL_RO "return redis.call('LLEN', KEYS[1])" 1 {q}:jobs"#, "QUEUED"),
        ("EXEC", "[1 20001]"),
        ("SCRIPT FLUSH", "OK"),
        (&format!("EVALSHA {digest} 1 {{q}} 1"), "-NOSCRIPT"),
    ]);
}
