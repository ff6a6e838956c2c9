//! Blocking pops and scripts through the proxy, also across failovers.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::ensure;

use crate::common::{ClusterSettings, PlainClient, TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

fn start_cluster() -> TestCluster {
    TestCluster::start_with_settings(ClusterSettings {
        server_count: 4,
        partition_count: 1,
        ..ClusterSettings::default()
    })
}

fn find_primary(cluster: &TestCluster) -> String {
    cluster.fetch_status().unwrap().partitions[0].primary.clone()
}

/// Sends `command` on a new connection, and waits until the primary has `parked_count` parked requests.
fn block_client(cluster: &TestCluster, proxy: &Proxy, command: &str, parked_count: usize) -> PlainClient {
    let mut client = proxy.connect();
    write!(client.stream, "{command}\r\n").unwrap();
    wait_until(TIMEOUT, || {
        let info = PlainClient::connect(&find_primary(cluster)).execute_command("INFO");
        ensure!(info.contains(&format!("parked_requests:{parked_count}\r")), "{command} is not parked");
        Ok(())
    })
    .unwrap();
    client
}

#[test]
fn client_that_leaves_while_blocked_takes_no_item() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut closed = block_client(&cluster, &proxy, "BLPOP {q}jobs 0", 1);
    closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!([closed.read_reply(), closed.read_reply()], [Some("nil".into()), None]);
    let mut client = proxy.connect();
    client.assert_replies(&[
        ("RPUSH {q}jobs a b", "2"),
        ("BLMOVE {q}other {q}jobs LEFT LEFT 0.1", "nil"),
        ("BLPOP {q}other {q}jobs 0", "[{q}jobs a]"),
        ("BZPOPMIN {q}jobs 0", "-WRONGTYPE"),
        ("BLPOP {q}jobs -1", "-ERR timeout is negative"),
        ("RKV.ONCE {q}jobs id BLPOP {q}jobs 0", "-ERR the proxy cannot block"),
        ("LRANGE {q}jobs 0 -1", "[b]"),
    ]);
}

#[test]
fn consumers_get_each_item_of_a_script_once_while_primaries_die_and_freeze() {
    const CONSUMER_COUNT: usize = 4;
    const ITEMS_PER_PHASE: usize = 300;
    let mut cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let consume_items = |mut client: PlainClient| {
        std::iter::repeat_with(|| client.execute_command("BLPOP {q}jobs 0"))
            .take_while(|reply| reply != "[{q}jobs end]")
            .collect::<Vec<_>>()
    };
    let consumers: Vec<_> = (0..CONSUMER_COUNT)
        .map(|_| proxy.connect())
        .map(|client| std::thread::spawn(move || consume_items(client)))
        .collect();
    let source = r#""local id = redis.call('INCR', KEYS[1]) redis.call('RPUSH', '{q}jobs', id) return id""#;
    let command =
        format!("EVALSHA {} 1 {{q}}id", proxy.connect().execute_command(&format!("SCRIPT LOAD {source}")));
    let mut producer = proxy.connect();
    let mut ids = 1..;
    let mut produce_items = |inject_fault: &mut dyn FnMut()| {
        producer.stream.write_all(format!("{command}\r\n").repeat(ITEMS_PER_PHASE).as_bytes()).unwrap();
        for (index, id) in (0..ITEMS_PER_PHASE).zip(&mut ids) {
            assert_eq!(producer.read_reply().unwrap(), id.to_string());
            if index == 0 {
                inject_fault();
            }
        }
    };
    let name = cluster.find_node(&find_primary(&cluster)).unwrap();
    produce_items(&mut || cluster.freeze_node(&name).unwrap());
    produce_items(&mut || {});
    cluster.resume_node(&name).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    let name = cluster.find_node(&find_primary(&cluster)).unwrap();
    produce_items(&mut || cluster.kill_nodes(std::slice::from_ref(&name)).unwrap());
    produce_items(&mut || {});

    producer.execute_command(&format!("RPUSH {{q}}jobs{}", " end".repeat(CONSUMER_COUNT)));
    let items: Vec<_> = consumers.into_iter().flat_map(|consumer| consumer.join().unwrap()).collect();
    let expected: BTreeSet<_> = (1..=4 * ITEMS_PER_PHASE).map(|id| format!("[{{q}}jobs {id}]")).collect();
    assert_eq!((items.len(), BTreeSet::from_iter(items)), (expected.len(), expected));
    producer.assert_replies(&[
        (r#"EVAL "return ARGV[1]" 0 text"#, "text"),
        ("EVALSHA unknown 1 key", "-NOSCRIPT"),
    ]);
}
