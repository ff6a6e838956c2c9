//! Blocking reads of streams, and scripts without declared keys, through the proxy.

use crate::blocking::{block_client, create_settings, find_primary};
use crate::common::{PlainClient, TestCluster};
use crate::support::Proxy;

#[test]
fn blocked_readers_get_the_first_entry_after_a_failover() {
    let mut cluster = TestCluster::start_with_settings(create_settings());
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.assert_replies(&[
        ("XADD {s} 1 f old", "1-0"),
        ("XGROUP CREATE {s} g $", "OK"),
        ("XREAD BLOCK 1 STREAMS {s} $", "nil"),
        ("XREAD BLOCK 0 STREAMS {s} 0", "[[{s} [[1-0 [f old]]]]]"),
        ("XREADGROUP GROUP absent c BLOCK 0 STREAMS {s} >", "-NOGROUP"),
    ]);
    let reader = block_client(&cluster, &proxy, "XREAD BLOCK 0 STREAMS {s} {s}:absent $ $", 1);
    let consumer = block_client(&cluster, &proxy, "XREADGROUP GROUP g c BLOCK 0 STREAMS {s} >", 2);
    let primary = cluster.find_node(&find_primary(&cluster)).unwrap();
    cluster.kill_nodes(&[primary]).unwrap();
    client.assert_replies(&[("XADD {s} 2 f new", "2-0")]);
    for mut blocked_client in [reader, consumer] {
        assert_eq!(blocked_client.read_reply().unwrap(), "[[{s} [[2-0 [f new]]]]]");
    }
    client.assert_replies(&[("XPENDING {s} g", "[1 2-0 2-0 [[c 1]]]")]);
}

#[test]
fn script_without_declared_keys_runs_at_the_primary_of_its_first_key() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let (mut client, address) = (proxy.connect(), find_primary(&cluster));
    for key in 0..20 {
        let script = format!("EVAL \"return redis.call('INCR', ARGV[1])\" 0 {key}");
        assert_eq!(client.execute_command(&script), "1");
        let mut reply = PlainClient::connect(&address).execute_command(&script);
        if let Some(redirect) = reply.strip_prefix("-MOVED ") {
            reply = PlainClient::connect(redirect.split_once(' ').unwrap().1).execute_command(&script);
        }
        assert_eq!(reply, "2");
    }
}
