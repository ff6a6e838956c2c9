//! Blocking pops: their order, timeouts, closed connections and failovers.

use std::io::Write;

use crate::common::PlainClient;
use crate::reconfiguration::{execute_with_retries, list_other_servers, wait_for_parked_requests};
use crate::{find_primary, parse_redirect, start_cluster_without_failover, start_single_partition_cluster};

/// Sends `commands` on a new connection, and waits until the server has `parked_count` parked requests.
fn block_client(address: &str, commands: &str, parked_count: u64) -> PlainClient {
    let mut client = PlainClient::connect(address);
    client.stream.write_all(format!("{commands}\r\n").as_bytes()).unwrap();
    wait_for_parked_requests(&mut PlainClient::connect(address), parked_count);
    client
}

#[test]
fn pushes_serve_blocked_clients_in_the_order_of_their_arrival() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let mut producer = PlainClient::connect(&primary);
    let mut first = block_client(&primary, "BLPOP {q}other {q}jobs 0\r\nSET later 1", 1);
    let closed = block_client(&primary, "BLPOP {q}jobs 0", 2);
    let mut second = block_client(&primary, "RKV.ONCE {q}jobs id BLMOVE {q}jobs {q}active LEFT LEFT 0", 3);
    let mut third = block_client(&primary, "BRPOP {q}active 0", 4);
    drop(closed);
    wait_for_parked_requests(&mut producer, 3);
    // The timeout exceeds the interval after which the other requests run and block again.
    producer.assert_replies(&[
        ("BLPOP {q}jobs 1.2", "nil"),
        ("GET later", "nil"),
        ("RPUSH {q}jobs a b c", "3"),
    ]);
    assert_eq!([first.read_reply().unwrap(), first.read_reply().unwrap()], ["[{q}jobs a]", "OK"]);
    assert_eq!(second.read_reply().unwrap(), "b");
    assert_eq!(third.read_reply().unwrap(), "[{q}active b]");
    second.assert_replies(&[
        ("RKV.ONCE {q}jobs id BLMOVE {q}jobs {q}active LEFT LEFT 0", "b"),
        ("LRANGE {q}jobs 0 -1", "[c]"),
        ("BLPOP later 0", "-WRONGTYPE"),
        ("MULTI", "OK"),
        ("BLPOP {q}other 0", "QUEUED"),
        ("EXEC", "[nil]"),
    ]);

    let mut waiter = block_client(&primary, "RKV.AWAIT {q}scores 0", 1);
    let mut consumer = block_client(&primary, "BZPOPMIN {q}scores 0", 2);
    producer.assert_replies(&[("ZADD {q}scores 2 b 1 a", "2")]);
    assert_eq!(waiter.read_reply().unwrap(), "{q}scores");
    assert_eq!(consumer.read_reply().unwrap(), "[{q}scores a 1]");
}

#[test]
fn client_of_an_isolated_primary_is_released_and_finds_the_item_once() {
    let cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let backup = &cluster.get_node(&list_other_servers(&cluster, &primary)[0]).address;
    let mut client = block_client(&primary, "BLPOP jobs 0", 1);
    cluster.set_faults(&cluster.find_node(&primary).unwrap(), &["block *"]).unwrap();
    let reply = client.read_reply().unwrap();
    assert!(reply.starts_with("-TRYAGAIN"), "{reply}");

    assert_eq!(execute_with_retries(backup, "RPUSH jobs a"), "1");
    assert_eq!(execute_with_retries(backup, "BLPOP jobs 0"), "[jobs a]");
    assert_eq!(execute_with_retries(backup, "LLEN jobs"), "0");
}

#[test]
fn stopping_primary_redirects_blocked_clients() {
    let mut cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let mut client = block_client(&primary, "BLPOP jobs 0", 1);
    let name = cluster.find_node(&primary).unwrap();
    cluster.stop_node(&name).unwrap();
    let reply = client.read_reply().unwrap();
    assert!(parse_redirect(&reply).is_some_and(|address| address != primary), "{reply}");
}
