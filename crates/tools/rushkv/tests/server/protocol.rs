//! Pipelining, transactions, topology and the commands that the server implements itself.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Shutdown;

use crate::common::{ClusterSettings, PlainClient, TestCluster};
use crate::{find_primary, parse_redirect, start_cluster_without_failover};

#[test]
fn pipelined_commands_take_effect_and_are_answered_in_order() {
    let cluster = start_cluster_without_failover();
    let mut client = PlainClient::connect(&find_primary(&cluster));
    let (mut commands, mut expected) = (Vec::new(), Vec::new());
    // The first command on each key waits for a load, and every read follows an uncommitted write.
    for index in 0..6000 {
        let (key, value) = (format!("key:{}", index % 500), index / 500 + 1);
        commands.extend([
            format!("INCR {key}"),
            format!("GET {key}"),
            format!("ECHO {index}"),
            format!("SETNX {key} 0"),
        ]);
        expected.extend([value, value, index, 0].map(|number| number.to_string()));
    }
    commands.extend(["RKV.DBSIZE", "FLUSHALL", "GET key:1", "WAIT 2 0", "QUIT"].map(str::to_owned));
    expected.extend(["500", "OK", "nil", "2", "OK"].map(str::to_owned));
    for (index, reply) in client.execute_pipeline(&commands).iter().enumerate() {
        assert_eq!(*reply, expected[index], "command {index}: {}", commands[index]);
    }
    assert_eq!(client.read_reply(), None);
}

#[test]
fn half_closed_connection_gets_all_its_replies() {
    let cluster = start_cluster_without_failover();
    let mut client = PlainClient::connect(&find_primary(&cluster));
    let value = "v".repeat(20_000);
    let pipeline = format!("SET value {value}\r\n") + &"INCR count\r\nGET value\r\n".repeat(1000);
    client.stream.write_all(pipeline.as_bytes()).unwrap();
    client.stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(client.read_reply().as_deref(), Some("OK"));
    for count in 1..=1000 {
        assert_eq!(client.read_reply(), Some(count.to_string()));
        assert_eq!(client.read_reply().as_ref(), Some(&value));
    }
    assert_eq!(client.read_reply(), None);
}

#[test]
fn transactions_apply_completely_or_not_at_all() {
    let cluster = start_cluster_without_failover();
    let mut client = PlainClient::connect(&find_primary(&cluster));
    client.assert_replies(&[
        ("EXEC", "-ERR EXEC without MULTI"),
        ("DISCARD", "-ERR DISCARD without MULTI"),
        ("MULTI", "OK"),
        ("INCR {u}:a", "QUEUED"),
        ("PING", "QUEUED"),
        ("GET {u}:a", "QUEUED"),
        ("EXEC", "[1 PONG 1]"),
        ("MULTI", "OK"),
        ("EXEC", "[]"),
    ]);
    for (command, expected_reply, expected_error) in [
        ("GET", "-ERR wrong number", "-EXECABORT"),
        ("NOSUCHCOMMAND", "-ERR unknown command", "-EXECABORT"),
        ("FLUSHALL", "-ERR Command not allowed inside a transaction", "-EXECABORT"),
        ("MULTI", "-ERR Command not allowed inside a transaction", "-EXECABORT"),
        ("WATCH {u}:a", "-ERR Command not allowed inside a transaction", "-EXECABORT"),
        ("MGET {u}:a other", "-CROSSSLOT", "-EXECABORT"),
        ("SET other 1", "QUEUED", "-CROSSSLOT"),
    ] {
        client.assert_replies(&[
            ("MULTI", "OK"),
            ("INCR {u}:a", "QUEUED"),
            (command, expected_reply),
            ("EXEC", expected_error),
            ("GET {u}:a", "1"),
        ]);
    }
}

#[test]
fn watch_detects_every_intervening_write() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let (mut client, mut other_client) = (PlainClient::connect(&primary), PlainClient::connect(&primary));
    for (intervening_commands, expected) in [
        (&["GET {u}:watched"][..], "[OK]"),
        (&["SET {u}:watched 1", "DEL {u}:watched"], "nil"),
        (&["SET {u}:watched 1"], "nil"),
        (&["SET {u}:unrelated 1"], "[OK]"),
        (&["SET {u}:watched 1"], "nil"),
    ] {
        client.assert_replies(&[("SET {u}:own 1", "OK"), ("WATCH {u}:own {u}:watched", "OK")]);
        other_client.execute_pipeline(intervening_commands);
        client.assert_replies(&[("MULTI", "OK"), ("SET {u}:result 1", "QUEUED"), ("EXEC", expected)]);
    }
    client.assert_replies(&[("WATCH {u}:own", "OK"), ("DEL {u}:own", "1"), ("UNWATCH", "OK")]);
    client.assert_replies(&[("MULTI", "OK"), ("GET {u}:own", "QUEUED"), ("EXEC", "[nil]")]);
}

#[test]
fn watch_ignores_an_earlier_expiry_or_deletion() {
    let cluster = start_cluster_without_failover();
    let mut client = PlainClient::connect(&find_primary(&cluster));
    for removal in ["PEXPIRE {u}:lock 1", "DEL {u}:lock"] {
        client.assert_replies(&[("SET {u}:lock 1", "OK"), ("WATCH {u}:other", "OK"), (removal, "1")]);
        std::thread::sleep(std::time::Duration::from_millis(100));
        client.assert_replies(&[("WATCH {u}:lock", "OK"), ("MULTI", "OK")]);
        client.assert_replies(&[("SET {u}:lock 2", "QUEUED"), ("EXEC", "[OK]")]);
    }
}

#[test]
fn each_key_is_served_and_counted_by_one_server_and_scanned_by_all() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let addresses = cluster.list_addresses();
    let keys: Vec<_> = (0..900).map(|index| format!("key:{index}")).collect();
    let commands: Vec<_> = keys.iter().map(|key| format!("SET {key} 1")).collect();
    let mut clients: Vec<_> = addresses.iter().map(|address| PlainClient::connect(address)).collect();
    // A server would forward the start of a pipeline.
    let execute_commands =
        |client: &mut PlainClient| commands.iter().map(|command| client.execute_command(command)).collect();
    let replies: Vec<Vec<_>> = clients.iter_mut().map(execute_commands).collect();
    for (address, client) in addresses.iter().zip(&mut clients) {
        let is_owned = |index: &usize| {
            let get_owner = |server_index: usize| {
                parse_redirect(&replies[server_index][*index]).unwrap_or(&addresses[server_index])
            };
            assert!(get_owner(0) == get_owner(1) && get_owner(1) == get_owner(2), "{}", keys[*index]);
            get_owner(0) == address
        };
        let owned_key_count = (0..keys.len()).filter(is_owned).count();
        let expected_keys: BTreeSet<_> = keys.iter().cloned().collect();
        // An unknown cursor starts the scan, like 0.
        let (mut cursor, mut scanned_keys) = ("12345678901234".to_owned(), Vec::new());
        loop {
            let reply = client.execute_command(&format!("SCAN {cursor} COUNT 7")).replace(['[', ']'], "");
            let mut words = reply.split_whitespace().map(str::to_owned);
            cursor = words.next().unwrap();
            scanned_keys.extend(words);
            if cursor == "0" {
                break;
            }
        }
        scanned_keys.sort();
        assert!(scanned_keys.iter().eq(&expected_keys));
        assert_eq!(client.execute_command("KEYS key:*").split(' ').count(), expected_keys.len());
        let nodes = client.execute_command("CLUSTER NODES");
        assert_eq!(client.execute_command("DBSIZE"), owned_key_count.to_string());
        let own_line = nodes.lines().find(|line| line.contains("myself,master")).unwrap();
        assert!(own_line.starts_with(&format!("{} {address}@", client.execute_command("CLUSTER MYID"))));
    }
}

#[test]
fn connection_and_diagnostic_commands_reply_as_clients_expect() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let (mut client, mut other_client) = (PlainClient::connect(&primary), PlainClient::connect(&primary));
    let hello = client.execute_command("HELLO 3 SETNAME inbox");
    assert!(["proto=3", "mode=cluster", "role=master"].iter().all(|field| hello.contains(field)), "{hello}");
    let other_id = other_client.execute_command("CLIENT ID");
    client.assert_replies(&[
        ("CLIENT GETNAME", "inbox"),
        ("CLIENT SETINFO LIB-NAME test", "OK"),
        ("CLIENT SETNAME", "-ERR wrong number of arguments for 'client|setname'"),
        ("CLIENT MAINT_NOTIFICATIONS ON", "-ERR unknown subcommand"),
        ("HELLO 4", "-NOPROTO"),
        ("AUTH password", "-ERR AUTH called without any password"),
        ("CONFIG GET appendonly", "{appendonly=yes}"),
        ("CLUSTER KEYSLOT 123456789", "12739"),
        ("RKV.VERIFY 1", "-ERR partition 1 is outside"),
        ("RKV.NATIVE 0", "-NOPROTO"),
        (&format!("CLIENT KILL ID {other_id}"), "1"),
        ("SLOWLOG RESET", "OK"),
        ("SLOWLOG GET", "[]"),
        ("RESET", "RESET"),
        ("CONFIG GET appendonly", "[appendonly yes]"),
    ]);
    assert_eq!(other_client.read_reply(), None);
    let commands: Vec<_> = (0..20_000).map(|index| format!("GET key:{}", index * (index % 2))).collect();
    client.execute_pipeline(&commands);
    assert!(client.execute_command("RKV.HOT KEYS 1").starts_with("[[key:0 "));
    assert!(client.execute_command("RKV.HOT PARTITIONS").starts_with("[[0 "));
}

#[test]
fn randomkey_returns_any_key_of_the_server() {
    let cluster = start_cluster_without_failover();
    let mut client = PlainClient::connect(&find_primary(&cluster));
    client.assert_replies(&[("RANDOMKEY", "nil"), ("SET {t}a 1", "OK"), ("RPUSH {t}b 1", "1")]);
    let keys = std::collections::BTreeSet::from_iter(client.execute_pipeline(&["RANDOMKEY"; 100]));
    assert_eq!(Vec::from_iter(keys), ["{t}a", "{t}b"]);
}
