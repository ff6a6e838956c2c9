//! Transactions of libraries that reconnect between `WATCH` and `MULTI`.

use std::path::Path;
use std::process::Command;

use crate::blocking::{create_late_write_settings, start_cluster_without_failover};
use crate::common::{
    BINARY, Cluster, PlainClient, TestCluster, create_memory_directory, disable_failover, parse_redirect,
};
use crate::support::Proxy;

const REFUSAL: &str = "-UNCERTAIN the transaction may have lost a WATCH";

fn assert_transaction_reply(client: &mut PlainClient, key: &str, expected: &str) {
    client.assert_replies(&[("MULTI", "OK"), (&format!("SET {key} 1"), "QUEUED"), ("EXEC", expected)]);
}

/// Returns a connection whose watch of `key` has failed.
fn watch_and_change_key(mut client: PlainClient, key: &str) -> PlainClient {
    client.assert_replies(&[(&format!("WATCH {key}"), "OK"), (&format!("SET {key} 100"), "OK")]);
    client
}

fn close_connection(mut client: PlainClient) {
    client.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(client.read_reply(), None);
}

#[test]
fn transaction_fails_after_a_restart_of_the_proxy_has_ended_its_watch() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let _clients = ["n", "second"].map(|key| watch_and_change_key(proxy.connect(), key));
    drop(proxy);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    (0..50).for_each(|index| assert_transaction_reply(&mut client, &format!("other{index}"), "[OK]"));
    assert_transaction_reply(&mut client, "n", REFUSAL);
    client.assert_replies(&[("GET n", "100")]);
    assert_transaction_reply(&mut client, "n", "[OK]");
    // A second watch does not hide the loss of the first.
    for expected in ["nil", "[OK]"] {
        client.assert_replies(&[("WATCH {second}2", "OK")]);
        assert_transaction_reply(&mut client, "second", expected);
    }
}

#[test]
fn transaction_fails_after_its_watching_connection_has_ended_only_if_a_key_has_changed() {
    let cluster = start_cluster_without_failover(60_000);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.assert_replies(&[("WATCH other", "OK"), ("UNWATCH", "OK"), ("WATCH n", "OK")]);
    close_connection(client);
    for key in ["other", "other", "{n}2", "{n}2", "n"] {
        assert_transaction_reply(&mut proxy.connect(), key, "[OK]");
    }
    let replies = proxy.connect().execute_pipeline(&["SET {n}2 2", "MULTI", "SET {n}2 3", "EXEC"]);
    assert!(replies[0] == "OK" && replies[3].starts_with(REFUSAL), "{replies:?}");
    proxy.connect().assert_replies(&[("GET {n}2", "2")]);
}

#[test]
fn transaction_fails_before_the_end_of_its_watching_connection_has_arrived() {
    let cluster = start_cluster_without_failover(60_000);
    let proxies = [(); 2].map(|()| Proxy::start(&cluster, &[]));
    let _abandoned_client = watch_and_change_key(proxies[0].connect(), "n");
    for address in
        [&proxies[0].address, &proxies[1].address, &find_primary(&cluster, PlainClient::connect, "n")]
    {
        let mut client = PlainClient::connect(address);
        assert_transaction_reply(&mut client, "n", REFUSAL);
        assert_transaction_reply(&mut client, "n", "[OK]");
    }
}

#[test]
fn lost_watches_outlast_the_proxy_and_their_primary() {
    let mut cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let keys: Vec<_> = (0..30).map(|index| format!("n{index}")).collect();
    let _clients: Vec<_> = keys.iter().map(|key| watch_and_change_key(proxy.connect(), key)).collect();
    cluster.kill_nodes(&["server-1"]).unwrap();
    drop(proxy);
    let proxy = Proxy::start(&cluster, &[]);
    std::thread::scope(|scope| {
        for (key, mut client) in keys.iter().map(|key| (key, proxy.connect())) {
            scope.spawn(move || assert_transaction_reply(&mut client, key, REFUSAL));
        }
    });
}

#[test]
fn open_and_finished_watches_cause_no_refusal() {
    // A new primary could not order the open watch and the connections.
    let cluster = start_cluster_without_failover(60_000);
    let proxies = [(); 2].map(|()| Proxy::start(&cluster, &["--threads", "1"]));
    let older_clients = proxies.each_ref().map(Proxy::connect);
    // A server cannot order a connect and a watch that are less than one call apart.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let _watching_client = watch_and_change_key(proxies[0].connect(), "open");
    for mut client in older_clients {
        assert_transaction_reply(&mut client, "open", "[OK]");
    }
    for commands in [
        &["UNWATCH"][..],
        &["MULTI", "DISCARD"],
        &["MULTI", "INCR n", "EXEC"],
        &["INCR n", "MULTI", "INCR n", "EXEC"],
        &["MULTI", "UNKNOWN", "EXEC"],
        &["RESET"],
        &["QUIT"],
    ] {
        proxies[0].connect().execute_pipeline(&[&["WATCH n", "WATCH {n}2"], commands].concat());
        for proxy in &proxies {
            assert_transaction_reply(&mut proxy.connect(), "n", "[OK]");
        }
    }
}

#[test]
fn watch_is_lost_after_a_protocol_error() {
    let cluster = start_cluster_without_failover(60_000);
    let proxy = Proxy::start(&cluster, &[]);
    for (address, key) in [(&find_primary(&cluster, PlainClient::connect, "a"), "a"), (&proxy.address, "b")] {
        let mut client = watch_and_change_key(PlainClient::connect(address), key);
        client.assert_replies(&[("*x", "-ERR Protocol error")]);
        assert_eq!(client.read_reply(), None);
        assert_transaction_reply(&mut PlainClient::connect(address), key, REFUSAL);
    }
}

fn find_primary(cluster: &Cluster, connect: impl Fn(&str) -> PlainClient, key: &str) -> String {
    let server = cluster.list_addresses().remove(0);
    parse_redirect(&connect(&server).execute_command(&format!("GET {key}"))).unwrap_or(&server).to_owned()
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
    client.assert_replies(&[(&command, "OK")]);
    client
}

#[test]
fn user_cannot_fail_the_transactions_of_another() {
    let directory = create_memory_directory();
    let (cluster, credentials) =
        start_cluster_with_user(directory.path(), &["second", "--role", "read-write"]);
    let proxy = Proxy::start(&cluster, &["--plaintext", "--credentials", &format!("{credentials}/node")]);
    let connect_user = |address: &str, user: &str| connect_as_user(address, &credentials, user);
    let primary = find_primary(&cluster, |address| connect_user(address, "default"), "a");
    connect_user(&primary, "second")
        .assert_replies(&[("RKV.PARTITION 0 WATCHES LOSE 15495 1", "-ERR unknown command")]);
    for (address, key) in [(&primary, "a"), (&proxy.address, "b")] {
        let watching_client = watch_and_change_key(connect_user(address, "second"), key);
        assert_transaction_reply(&mut connect_user(address, "default"), key, "[OK]");
        close_connection(watching_client);
        assert_transaction_reply(&mut connect_user(address, "default"), key, "[OK]");
        assert_transaction_reply(&mut connect_user(address, "second"), key, REFUSAL);
    }
}

#[test]
fn transaction_that_only_publishes_fails_once_after_its_lost_watch_has_failed() {
    let directory = create_memory_directory();
    let (cluster, credentials) = start_cluster_with_user(directory.path(), &["other", "--role", "read-only"]);
    let proxy = Proxy::start(&cluster, &["--plaintext", "--credentials", &format!("{credentials}/node")]);
    let connect_client = || connect_as_user(&proxy.address, &credentials, "default");
    close_connection(watch_and_change_key(connect_client(), "a"));
    let mut client = connect_client();
    let commands = ["MULTI", "PUBLISH channel message", "EXEC"];
    let replies = [(); 2].map(|()| client.execute_pipeline(&commands).pop().unwrap());
    assert!(replies[0].starts_with(REFUSAL) && replies[1] == "[0]", "{replies:?}");
}

#[test]
fn transaction_without_writes_of_a_read_only_user_fails_once_after_its_lost_watch_has_failed() {
    let directory = create_memory_directory();
    let (cluster, credentials) =
        start_cluster_with_user(directory.path(), &["reader", "--role", "read-only"]);
    let proxy = Proxy::start(&cluster, &["--plaintext", "--credentials", &format!("{credentials}/node")]);
    let connect_user = |address: &str, user: &str| connect_as_user(address, &credentials, user);
    let primary = find_primary(&cluster, |address| connect_user(address, "default"), "a");
    let mut watching_client = connect_user(&proxy.address, "reader");
    watching_client.assert_replies(&[("WATCH a", "OK")]);
    close_connection(watching_client);
    connect_user(&proxy.address, "reader").assert_replies(&[("MULTI", "OK"), ("EXEC", "[]")]);
    connect_user(&primary, "default").assert_replies(&[("SET a 1", "OK")]);
    for address in [&primary, &proxy.address] {
        connect_user(address, "default").assert_replies(&[("MULTI", "OK"), ("EXEC", "[]")]);
        for (commands, expected) in [(&["MULTI", "GET a", "EXEC"][..], "[1]"), (&["MULTI", "EXEC"], "[]")] {
            let mut client = connect_user(address, "reader");
            let replies = [(); 2].map(|()| client.execute_pipeline(commands).pop().unwrap());
            assert!(replies[0].starts_with(REFUSAL) && replies[1] == expected, "{commands:?}: {replies:?}");
        }
    }
}
