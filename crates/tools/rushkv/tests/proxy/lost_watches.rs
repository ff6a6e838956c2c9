//! Transactions of libraries that reconnect between `WATCH` and `MULTI`.

use std::path::Path;
use std::process::Command;

use crate::blocking::{create_late_write_settings, start_cluster_without_failover};
use crate::common::{
    BINARY, Cluster, PlainClient, TestCluster, create_memory_directory, disable_failover, parse_redirect,
};
use crate::support::Proxy;

const REFUSAL: &str = "-UNCERTAIN the transaction may have lost a WATCH";

fn connect_library(proxy: &Proxy, library_name: &str) -> PlainClient {
    let mut client = proxy.connect();
    client.assert_replies(&[(&format!("CLIENT SETINFO LIB-NAME {library_name}"), "OK")]);
    client
}

fn assert_transaction_reply(client: &mut PlainClient, key: &str, expected: &str) {
    client.assert_replies(&[("MULTI", "OK"), (&format!("SET {key} 1"), "QUEUED"), ("EXEC", expected)]);
}

#[test]
fn transaction_of_ioredis_fails_after_a_restart_of_the_proxy_has_ended_its_watch() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = connect_library(&proxy, "ioredis");
    client.assert_replies(&[("WATCH n", "OK"), ("GET n", "nil")]);
    drop(proxy);
    let proxy = Proxy::start(&cluster, &[]);
    proxy.connect().assert_replies(&[("INCRBY n 100", "100")]);
    let mut client = connect_library(&proxy, "ioredis");
    (0..50).for_each(|index| assert_transaction_reply(&mut client, &format!("other{index}"), "[OK]"));
    assert_transaction_reply(&mut client, "n", REFUSAL);
    client.assert_replies(&[("GET n", "100")]);
    assert_transaction_reply(&mut client, "n", "[OK]");
    assert_transaction_reply(&mut connect_library(&proxy, "redis-py"), "n", "[OK]");
}

#[test]
fn transaction_of_ioredis_fails_after_its_watching_connection_has_ended() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &["--allow-non-atomic"]);
    let mut client = connect_library(&proxy, "ioredis");
    client.assert_replies(&[("WATCH other", "OK"), ("UNWATCH", "OK"), ("WATCH n", "OK")]);
    client.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(client.read_reply(), None);
    assert_transaction_reply(&mut connect_library(&proxy, "jedis"), "{n}2", "[OK]");
    let mut client = connect_library(&proxy, "ioredis");
    client.assert_replies(&[("MULTI", "OK"), ("MSET other 1 n 1", "QUEUED"), ("EXEC", REFUSAL)]);
    client.assert_replies(&[("MGET other n", "[nil nil]")]);
    assert_transaction_reply(&mut client, "other", "[OK]");
}

#[test]
fn transaction_of_ioredis_fails_before_the_end_of_its_watching_connection_has_arrived() {
    let cluster = TestCluster::start(3);
    let proxies = [(); 2].map(|()| Proxy::start(&cluster, &[]));
    let mut abandoned_client = connect_library(&proxies[0], "ioredis");
    abandoned_client.assert_replies(&[("WATCH n", "OK")]);
    for proxy in &proxies {
        let mut client = connect_library(proxy, "ioredis");
        assert_transaction_reply(&mut client, "n", REFUSAL);
        assert_transaction_reply(&mut client, "n", "[OK]");
    }
}

#[test]
fn second_watch_does_not_hide_the_loss_of_the_first() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = connect_library(&proxy, "ioredis");
    client.assert_replies(&[("SET {n}2 1", "OK"), ("WATCH n", "OK")]);
    drop(proxy);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = connect_library(&proxy, "ioredis");
    for expected in ["nil", "[OK]"] {
        client.assert_replies(&[("WATCH {n}2", "OK")]);
        assert_transaction_reply(&mut client, "n", expected);
    }
}

#[test]
fn lost_watches_outlast_the_proxy_and_their_primary() {
    let mut cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut clients: Vec<_> =
        (0..30).map(|index| (format!("n{index}"), connect_library(&proxy, "ioredis"))).collect();
    for (key, client) in &mut clients {
        client.assert_replies(&[(&format!("WATCH {key}"), "OK"), (&format!("INCR {key}"), "1")]);
    }
    cluster.kill_nodes(&["server-1"]).unwrap();
    drop(proxy);
    let proxy = Proxy::start(&cluster, &[]);
    for (key, _) in &clients {
        assert_transaction_reply(&mut connect_library(&proxy, "jedis"), key, "[OK]");
        assert_transaction_reply(&mut connect_library(&proxy, "ioredis"), key, REFUSAL);
    }
}

#[test]
fn open_and_finished_watches_cause_no_refusal() {
    // A new primary would count the open watch as lost.
    let cluster = start_cluster_without_failover(60_000);
    let proxies = [(); 2].map(|()| Proxy::start(&cluster, &["--threads", "1"]));
    let mut watching_client = connect_library(&proxies[0], "ioredis");
    let older_clients = proxies.each_ref().map(|proxy| connect_library(proxy, "ioredis"));
    // The proxy cannot order a connect and a watch that are less than one call apart.
    std::thread::sleep(std::time::Duration::from_secs(2));
    watching_client.assert_replies(&[("CLIENT SETNAME first", "OK"), ("WATCH n", "OK")]);
    for mut client in older_clients {
        assert_transaction_reply(&mut client, "n", "[OK]");
    }
    let connect_second_client = |proxy| {
        let mut client = connect_library(proxy, "ioredis");
        client.assert_replies(&[("CLIENT SETNAME second", "OK")]);
        client
    };
    for commands in [
        &["UNWATCH"][..],
        &["MULTI", "DISCARD"],
        &["MULTI", "INCR n", "EXEC"],
        &["INCR n", "MULTI", "INCR n", "EXEC"],
        &["MULTI", "UNKNOWN", "EXEC"],
        &["RESET"],
        &["QUIT"],
    ] {
        connect_second_client(&proxies[0]).execute_pipeline(&[&["WATCH n", "WATCH {n}2"], commands].concat());
        for proxy in &proxies {
            assert_transaction_reply(&mut connect_second_client(proxy), "n", "[OK]");
        }
    }
}

#[test]
fn lost_watch_causes_a_refusal_if_the_application_had_replaced_the_library_name() {
    let cluster = start_cluster_without_failover(60_000);
    let proxy = Proxy::start(&cluster, &[]);
    let server = cluster.list_addresses().remove(0);
    let reply = PlainClient::connect(&server).execute_command("GET a");
    for (address, key) in [(parse_redirect(&reply).unwrap_or(&server), "a"), (&proxy.address, "b")] {
        let connect_ioredis = || {
            let mut client = PlainClient::connect(address);
            client.assert_replies(&[("CLIENT SETINFO LIB-NAME ioredis", "OK")]);
            client
        };
        let mut client = connect_ioredis();
        client.assert_replies(&[
            ("CLIENT SETINFO LIB-NAME application", "OK"),
            (&format!("WATCH {key}"), "OK"),
        ]);
        client.stream.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(client.read_reply(), None);
        assert_transaction_reply(&mut connect_ioredis(), key, REFUSAL);
    }
}

/// Starts a cluster with the further user of `user_arguments`, and returns it with its credentials directory.
fn start_cluster_with_user(directory: &Path, user_arguments: &[&str]) -> (Cluster, String) {
    let credentials = directory.join("credentials").display().to_string();
    for arguments in
        [vec!["create", &credentials, "--plaintext"], [&["add-user", &credentials], user_arguments].concat()]
    {
        assert!(Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success());
    }
    // A new primary would count an open watch as lost.
    let mut settings = disable_failover(create_late_write_settings(60_000));
    settings.extra_arguments.push(format!("--credentials={credentials}"));
    (Cluster::start(BINARY.as_ref(), &directory.join("cluster"), settings).unwrap(), credentials)
}

fn connect_as_user(address: &str, credentials: &str, user: &str) -> PlainClient {
    let password = std::fs::read_to_string(format!("{credentials}/clients/{user}/password")).unwrap();
    let (mut client, command) = (PlainClient::connect(address), format!("AUTH {user} {}", password.trim()));
    client.assert_replies(&[(&command, "OK"), ("CLIENT SETINFO LIB-NAME node-redis", "OK")]);
    client
}

#[test]
fn watch_of_another_user_causes_a_refusal_only_after_its_loss() {
    let directory = create_memory_directory();
    let (cluster, credentials) =
        start_cluster_with_user(directory.path(), &["second", "--role", "read-write"]);
    let proxy = Proxy::start(&cluster, &["--plaintext", "--credentials", &format!("{credentials}/node")]);
    let connect_user = |address: &str, user: &str| connect_as_user(address, &credentials, user);
    let server = cluster.list_addresses().remove(0);
    let reply = connect_user(&server, "default").execute_command("GET a");
    for (address, key) in [(parse_redirect(&reply).unwrap_or(&server), "a"), (&proxy.address, "b")] {
        let mut watching_client = connect_user(address, "default");
        watching_client.assert_replies(&[(&format!("WATCH {key}"), "OK")]);
        assert_transaction_reply(&mut connect_user(address, "second"), key, "[OK]");
        assert_transaction_reply(&mut connect_user(address, "default"), key, REFUSAL);
        watching_client.stream.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(watching_client.read_reply(), None);
        assert_transaction_reply(&mut connect_user(address, "second"), key, REFUSAL);
    }
}

#[test]
fn watch_is_lost_before_its_client_sees_the_end_of_the_connection() {
    let directory = create_memory_directory();
    let (cluster, credentials) =
        start_cluster_with_user(directory.path(), &["second", "--role", "read-write"]);
    let proxy = Proxy::start(&cluster, &["--plaintext", "--credentials", &format!("{credentials}/node")]);
    let mut watching_client = connect_as_user(&proxy.address, &credentials, "default");
    watching_client.assert_replies(&[("WATCH a", "OK")]);
    // After a protocol error, the proxy lingers until the client closes its side too.
    watching_client.assert_replies(&[("*x", "-ERR Protocol error")]);
    assert_eq!(watching_client.read_reply(), None);
    assert_transaction_reply(&mut connect_as_user(&proxy.address, &credentials, "second"), "a", REFUSAL);
}

#[test]
#[should_panic(expected = "the retry got -UNCERTAIN")]
fn known_issue_retry_on_a_new_connection_succeeds_after_another_client_has_closed_with_a_watch() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = connect_library(&proxy, "jedis");
    client.assert_replies(&[("WATCH n", "OK")]);
    client.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(client.read_reply(), None);
    let [_, replies] =
        [(); 2].map(|()| connect_library(&proxy, "jedis").execute_pipeline(&["MULTI", "SET n 1", "EXEC"]));
    assert!(replies[2] == "[OK]", "the retry got {}", replies[2]);
}

#[test]
#[should_panic(expected = "UNCERTAIN the transaction may have lost a WATCH of slot 3300")]
fn known_issue_restricted_user_reports_a_lost_watch_of_another_slot() {
    let directory = create_memory_directory();
    let user_arguments = ["reader", "--role", "read-only", "--key-prefix", "{a}"];
    let (cluster, credentials) = start_cluster_with_user(directory.path(), &user_arguments);
    let connect_user = |address: &str, user: &str| connect_as_user(address, &credentials, user);
    let server = cluster.list_addresses().remove(0);
    let reply = connect_user(&server, "default").execute_command("GET b");
    let primary = parse_redirect(&reply).unwrap_or(&server);
    assert_transaction_reply(&mut connect_user(primary, "default"), "b", "[OK]");
    connect_user(primary, "reader").execute_command("RKV.PARTITION 0 WATCHES LOSE 3300 1");
    assert_transaction_reply(&mut connect_user(primary, "default"), "b", "[OK]");
}
