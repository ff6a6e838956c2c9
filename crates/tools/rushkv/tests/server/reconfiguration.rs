//! The replies that a stock client gets while its partition changes.

use std::io::Write;
use std::net::TcpStream;

use anyhow::ensure;

use crate::common::late_reader::spawn_late_reader;
use crate::common::{Cluster, PlainClient, Role, TIMEOUT, wait_until};
use crate::{fetch_info_field, find_primary, parse_redirect, start_single_partition_cluster};

/// Runs `command` on `address` or wherever that redirects to, until it is not refused.
pub fn execute_with_retries(address: &str, command: &str) -> String {
    wait_until(TIMEOUT, || {
        let mut reply = PlainClient::connect(address).execute_command(command);
        if let Some(primary) = parse_redirect(&reply) {
            reply = PlainClient::connect(primary).execute_command(command);
        }
        ensure!(!rushkv_client::is_retryable_error(reply.as_bytes()), "{reply}");
        Ok(reply)
    })
    .unwrap()
}

pub fn list_other_servers(cluster: &Cluster, address: &str) -> Vec<String> {
    cluster
        .list_nodes(Role::Server)
        .into_iter()
        .filter(|name| cluster.get_node(name).address != address)
        .collect()
}

pub fn wait_for_parked_requests(client: &mut PlainClient, expected_count: u64) {
    wait_until(TIMEOUT, || {
        let parked_count = fetch_info_field(client, "parked_requests");
        ensure!(
            parked_count == expected_count,
            "{parked_count} requests are parked, expected {expected_count}"
        );
        Ok(())
    })
    .unwrap();
}

#[test]
fn isolated_primary_holds_requests_and_forwards_them_afterwards() {
    let cluster = start_single_partition_cluster(&["--server-option=late-write-timeout=90000"]);
    let primary = find_primary(&cluster);
    let (mut client, mut observer) = (PlainClient::connect(&primary), PlainClient::connect(&primary));
    client.assert_replies(&[("SET key old", "OK")]);
    let primary_name = cluster.find_node(&primary).unwrap();
    let backup = &cluster.get_node(&list_other_servers(&cluster, &primary)[0]).address;
    cluster.set_faults(&primary_name, &["block *"]).unwrap();
    wait_until(TIMEOUT, || {
        let reply = PlainClient::connect(backup).execute_command("GET key");
        ensure!(parse_redirect(&reply) != Some(&primary), "the backup still redirects to the old primary");
        Ok(())
    })
    .unwrap();
    assert_eq!(execute_with_retries(backup, "SET key new"), "OK");

    client.stream.write_all(b"GET key\r\nAPPEND key suffix\r\nPING\r\n").unwrap();
    wait_for_parked_requests(&mut observer, 2);
    cluster.set_faults(&primary_name, &[]).unwrap();
    assert_eq!([(); 3].map(|()| client.read_reply().unwrap()), ["new", "9", "PONG"]);
    assert_eq!(execute_with_retries(backup, "GET key"), "newsuffix");
}

#[test]
fn refused_and_abandoned_writes_are_never_applied() {
    let cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let (mut client, mut observer) = (PlainClient::connect(&primary), PlainClient::connect(&primary));
    // The managers would confirm the reads. Without its second backup, the server would count as isolated and redirect.
    let mut frozen_nodes = cluster.list_nodes(Role::Manager);
    frozen_nodes.push(list_other_servers(&cluster, &primary).remove(0));
    frozen_nodes.iter().for_each(|name| cluster.freeze_node(name).unwrap());
    wait_until(TIMEOUT, || {
        ensure!(
            client.execute_command("GET key").starts_with("-TRYAGAIN partition 0"),
            "the lease is still valid"
        );
        Ok(())
    })
    .unwrap();
    client.assert_replies(&[
        ("INCR key", "-TIMEDOUT"),
        ("INCR key", "-TIMEDOUT"),
        ("RKV.DBSIZE", "-TIMEDOUT"),
    ]);
    // Without a write in its pipeline, a library may repeat it.
    client.assert_replies(&[("RKV.DBSIZE", "-TRYAGAIN")]);
    client.stream.write_all(b"INCR key\r\nINCR key\r\n").unwrap();
    wait_for_parked_requests(&mut observer, 2);
    drop(client);
    wait_for_parked_requests(&mut observer, 0);
    frozen_nodes.iter().for_each(|name| cluster.resume_node(name).unwrap());
    assert_eq!(execute_with_retries(&primary, "GET key"), "nil");
}

#[test]
fn write_that_waited_out_a_freeze_gets_no_retryable_error() {
    let cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let primary_name = cluster.find_node(&primary).unwrap();
    let mut client = PlainClient::connect(&primary);
    client.assert_replies(&[("SET key old", "OK")]);
    cluster.freeze_node(&primary_name).unwrap();
    wait_until(TIMEOUT, || {
        ensure!(cluster.fetch_status()?.partitions[0].primary != primary, "the primary is not replaced");
        Ok(())
    })
    .unwrap();
    // The kernel accepts the second connection for the frozen process.
    let mut clients = [client, PlainClient::connect(&primary)];
    clients.iter_mut().for_each(|client| client.stream.write_all(b"SET key late\r\n").unwrap());
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.resume_node(&primary_name).unwrap();
    for reply in clients.map(|mut client| client.read_reply().unwrap()) {
        assert!(reply.starts_with("-TIMEDOUT"), "{reply}");
    }
    assert_eq!(execute_with_retries(&primary, "GET key"), "old");
}

#[test]
fn logged_write_without_an_outcome_is_uncertain() {
    let cluster = start_single_partition_cluster(&[]);
    let primary = find_primary(&cluster);
    let mut client = PlainClient::connect(&primary);
    client.assert_replies(&[("INCR key", "1")]);
    let servers = cluster.list_nodes(Role::Server);
    servers.iter().for_each(|name| cluster.set_faults(name, &["stall-disk"]).unwrap());
    let mut acknowledged_count = 1;
    let error = loop {
        match client.execute_command("INCR key") {
            reply if reply.starts_with('-') => break reply,
            _ => acknowledged_count += 1,
        }
    };
    assert!(error.starts_with("-UNCERTAIN partition 0"), "{error}");
    servers.iter().for_each(|name| cluster.set_faults(name, &[]).unwrap());
    let count: u64 = execute_with_retries(&primary, "GET key").parse().unwrap();
    assert!((acknowledged_count..=acknowledged_count + 1).contains(&count));
}

#[test]
fn stopping_primary_answers_every_write_with_its_result_or_a_redirect() {
    let mut cluster = start_single_partition_cluster(&["--server-option=late-write-timeout=90000"]);
    let primary = find_primary(&cluster);
    let mut client = PlainClient::connect(&primary);
    client.assert_replies(&[("INCR key", "1")]);
    let writer = std::thread::spawn(move || {
        let mut acknowledged_count = 1;
        loop {
            let replies = client.execute_pipeline(&["INCR key"; 20]);
            let applied_count = replies.iter().take_while(|reply| parse_redirect(reply).is_none()).count();
            for reply in &replies[..applied_count] {
                acknowledged_count += 1;
                assert_eq!(*reply, acknowledged_count.to_string());
            }
            if let [redirect, rest @ ..] = &replies[applied_count..] {
                assert!(rest.iter().all(|reply| reply == redirect), "{replies:?}");
                return (acknowledged_count, parse_redirect(redirect).unwrap().to_owned());
            }
        }
    });
    let primary_name = cluster.find_node(&primary).unwrap();
    cluster.stop_node(&primary_name).unwrap();
    let (acknowledged_count, new_primary) = writer.join().unwrap();
    assert_eq!(execute_with_retries(&new_primary, "GET key"), acknowledged_count.to_string());
}

/// A busy client acknowledges a reply with its next request. If the close waited for that, the request would always fail.
#[test]
fn stopping_server_closes_before_the_acknowledgment_of_a_reply_and_exits_after_it() {
    let mut cluster = start_single_partition_cluster(&[]);
    let address = find_primary(&cluster);
    let (name, reader) = (cluster.find_node(&address).unwrap(), spawn_late_reader(&address));
    cluster.stop_node(&name).unwrap();
    reader.join().unwrap();
}

#[test]
fn native_handshake_waits_for_the_first_map() {
    let mut cluster = start_single_partition_cluster(&[]);
    let (address, managers) = (find_primary(&cluster), cluster.list_nodes(Role::Manager));
    let server = [cluster.find_node(&address).unwrap()];
    cluster.kill_nodes(&[&managers[..], &server].concat()).unwrap();
    cluster.restart_nodes(&server).unwrap();
    wait_until(TIMEOUT, || Ok(TcpStream::connect(&address)?)).unwrap();
    let mut client = PlainClient::connect(&address);
    client.assert_replies(&[("RKV.NATIVE 1", "-CLUSTERDOWN")]);
    cluster.restart_nodes(&managers).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    client.execute_command("RKV.NATIVE 1").parse::<u64>().unwrap();
}
