//! End-to-end tests of `rushkv proxy` in front of a real cluster.

mod blocking;
#[path = "../common/mod.rs"]
mod common;
mod credentials;
mod doubtful_time;
mod equivalence;
mod feed;
mod flush;
mod lost_watches;
mod mock_server;
mod permissions;
mod pipelines;
mod pubsub;
mod reply_timeouts;
mod resources;
mod restricted_scans;
mod scans;
mod shutdown;
mod streams;
mod support;
mod topology;
mod user_limits;

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read, Write};
use std::process::Command;

use rushkv_client::{ClientConfig, Connection};

use self::common::{BINARY, ClusterSettings, PlainClient, TestCluster};
use self::mock_server::start_mock_cluster;
use self::support::{Proxy, find_free_port};

#[test]
fn commands_with_very_many_keys_are_counted_in_pipeline_order() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.assert_replies(&[("SET 0 1", "OK"), ("SET 999999 1", "OK"), ("SET other 1", "OK")]);
    // One command per key would exceed the size limit of a request.
    let keys: Vec<_> = (0..1_000_000).chain([0]).map(|index| index.to_string()).collect();
    let mut pipeline = b"SET 5 1\r\n".to_vec();
    for (name, key_count) in [("EXISTS", 5_000), ("DEL", keys.len())] {
        let arguments = std::iter::once(name).chain(keys[..key_count].iter().map(String::as_str));
        rushkv_resp::encode_request(&mut pipeline, &arguments.map(str::as_bytes).collect::<Vec<_>>());
    }
    pipeline.extend_from_slice(b"MGET 0 5 999999 other\r\n");
    client.stream.write_all(&pipeline).unwrap();
    assert_eq!([(); 4].map(|()| client.read_reply().unwrap()), ["OK", "2", "3", "[nil nil nil 1]"]);
}

#[test]
fn commands_behave_as_on_a_standalone_server() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.assert_replies(&[
        ("RANDOMKEY", "nil"),
        ("SET a 1", "OK"),
        ("RANDOMKEY", "a"),
        ("SET b 2", "OK"),
        ("HSET h f v", "1"),
        ("PING", "PONG"),
        ("MGET a missing b h a", "[1 nil 2 nil 1]"),
        ("EXISTS a b a missing", "3"),
        ("HGETALL h", "[f v]"),
        ("INCR h", "-WRONGTYPE"),
        ("MSET a 3 b 4", "-CROSSSLOT"),
        ("RENAME a b", "-CROSSSLOT"),
        ("DEL a b a missing", "2"),
        ("MONITOR", "-ERR"),
        (r#"EVAL "return redis.error_reply('EXPIRED token')" 0"#, "-EXPIRED token"),
        (r#"EVAL "return {1}" 0"#, "[1]"),
    ]);
    assert!(client.execute_command("HELLO 3").contains("mode=standalone"));
    client.assert_replies(&[("HGETALL h", "{f=v}"), ("MGET a b", "[nil nil]"), ("QUIT", "OK")]);
    assert_eq!(client.read_reply(), None);

    let mut malformed_client = proxy.connect();
    malformed_client.stream.write_all(b"*1\r\n#\r\n").unwrap();
    assert!(malformed_client.read_reply().unwrap().starts_with("-ERR Protocol error"));
    assert_eq!(malformed_client.read_reply(), None);

    let value = "x".repeat(8 << 20);
    let mut large_client = proxy.connect();
    write!(large_client.stream, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n{value}\r\n", value.len()).unwrap();
    assert_eq!(large_client.read_reply().unwrap(), "OK");
    assert!(large_client.execute_command("GET k") == value);
}

#[test]
fn transactions_are_atomic_or_refused() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let (mut client, mut other_client) = (proxy.connect(), proxy.connect());
    let increment =
        |expected| [("MULTI", "OK"), ("INCR {u}:n", "QUEUED"), ("ECHO x", "QUEUED"), ("EXEC", expected)];
    client.assert_replies(&increment("[1 x]"));
    client.assert_replies(&[("WATCH {u}:n", "OK")]);
    client.assert_replies(&increment("[2 x]"));
    client.assert_replies(&[("WATCH {u}:n", "OK")]);
    other_client.assert_replies(&[("INCR {u}:n", "3")]);
    client.assert_replies(&increment("nil"));
    client.assert_replies(&[
        ("MULTI", "OK"),
        ("SET a 1", "QUEUED"),
        ("SET b 1", "QUEUED"),
        ("EXEC", "-CROSSSLOT"),
        ("MGET a b {u}:n", "[nil nil 3]"),
        ("EXEC", "-ERR EXEC without MULTI"),
        ("MULTI", "OK"),
        ("EXEC", "[]"),
    ]);

    let cache_proxy = Proxy::start(&cluster, &["--allow-non-atomic"]);
    cache_proxy.connect().assert_replies(&[
        ("MULTI", "OK"),
        ("MSET a 1 b 2", "QUEUED"),
        ("EXPIRE b 100", "QUEUED"),
        ("MGET b a", "QUEUED"),
        ("EXEC", "[OK 1 [2 1]]"),
        ("WATCH a", "OK"),
        ("MULTI", "OK"),
        ("SET b 3", "QUEUED"),
        ("EXEC", "-CROSSSLOT"),
    ]);
}

#[test]
fn watch_detects_a_key_that_is_created_and_deleted() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let proxy = Proxy::start(&cluster, &[]);
    let (mut client, mut other_client) = (proxy.connect(), proxy.connect());
    let acquire_lock = |expected| [("MULTI", "OK"), ("SET {u}:lock 1", "QUEUED"), ("EXEC", expected)];
    client.assert_replies(&[("WATCH {u}:lock", "OK")]);
    other_client.assert_replies(&[("SET {u}:lock 2", "OK"), ("DEL {u}:lock", "1")]);
    client.assert_replies(&[("WATCH {u}:other", "OK")]);
    client.assert_replies(&acquire_lock("nil"));
    // Neither an earlier deletion nor that of another key is a conflict.
    client.assert_replies(&[("WATCH {u}:lock", "OK")]);
    other_client.assert_replies(&[("SET {u}:other 2", "OK"), ("DEL {u}:other", "1")]);
    client.assert_replies(&acquire_lock("[OK]"));
}

#[test]
fn unwatch_ends_the_watches_of_a_connection() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.assert_replies(&[("WATCH a", "OK"), ("UNWATCH", "OK"), ("SET a 1", "OK")]);
    client.assert_replies(&[("MULTI", "OK"), ("INCR a", "QUEUED"), ("EXEC", "[2]")]);
    client.assert_replies(&[("WATCH a", "OK"), ("UNWATCH", "OK")]);
    client.assert_replies(&[("MULTI", "OK"), ("INCR b", "QUEUED"), ("EXEC", "[1]")]);
    // Inside a transaction, it runs after the watches have been checked.
    client.assert_replies(&[("WATCH a", "OK"), ("SET a 3", "OK")]);
    client.assert_replies(&[("MULTI", "OK"), ("UNWATCH", "QUEUED"), ("INCR a", "QUEUED"), ("EXEC", "nil")]);
}

#[test]
fn body_of_an_http_request_is_not_executed() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    for header in ["POST / HTTP/1.1\r\n", "PUT / HTTP/1.1\r\nHost: localhost\r\n"] {
        let mut client = proxy.connect();
        client.stream.write_all(format!("{header}\r\nSET a 1\r\nQUIT\r\n").as_bytes()).unwrap();
        let last_reply = std::iter::from_fn(|| client.read_reply()).last();
        assert_eq!(last_reply.as_deref(), Some("-ERR Protocol error: HTTP is not supported"));
    }
    proxy.connect().assert_replies(&[("GET a", "nil")]);
}

#[test]
fn time_is_that_of_a_server() {
    let (proxy, _calls) = start_mock_cluster(|call| {
        if call.commands.windows(11).any(|bytes| bytes == b"LOSTWATCHES") {
            return Some(b":0\r\n".to_vec());
        }
        // The first reply of a transaction with keys is that of its session annotation.
        let prefix = if call.batch.is_some() { "*1\r\n*3\r\n$0\r\n\r\n:1\r\n" } else { "*1\r\n" };
        Some(format!("{prefix}*2\r\n$1\r\n7\r\n$1\r\n0\r\n").into_bytes())
    });
    let mut client = proxy.connect();
    client.assert_replies(&[("TIME", "[7 0]"), ("MULTI", "OK"), ("TIME", "QUEUED"), ("EXEC", "[[7 0]]")]);
    client.assert_replies(&[
        ("MULTI", "OK"),
        ("TIME", "QUEUED"),
        ("INCR a", "QUEUED"),
        ("EXEC", "[[7 0] 1]"),
    ]);

    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let commands = ["TIME", "MULTI", "TIME", "EXEC", "MULTI", "TIME", "INCR a", "EXEC"];
    let replies = proxy.connect().execute_pipeline(&commands);
    let now_seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for reply in [0, 3, 7].map(|index| &replies[index]) {
        let seconds: u64 = reply.trim_start_matches('[').split(' ').next().unwrap().parse().unwrap();
        assert!(seconds.abs_diff(now_seconds) < 60, "{reply}");
    }
}

#[test]
fn nested_multi_or_watch_aborts_the_transaction() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    for command in ["MULTI", "WATCH a"] {
        proxy.connect().assert_replies(&[
            ("MULTI", "OK"),
            ("SET a 1", "QUEUED"),
            (command, "-ERR"),
            ("EXEC", "-EXECABORT"),
            ("GET a", "nil"),
        ]);
    }
}

/// Returns the next cursor and the keys of one `SCAN`.
fn fetch_page(client: &mut PlainClient, cursor: &str) -> (String, Vec<String>) {
    let reply = client.execute_command(&format!("SCAN {cursor} MATCH key:* COUNT 7")).replace(['[', ']'], "");
    assert!(!reply.starts_with('-'), "{reply}");
    let mut words = reply.split_whitespace().map(str::to_owned);
    let cursor = words.next().unwrap();
    (cursor, words.collect())
}

/// Like [`fetch_page`], but requires a cursor of the proxy.
fn scan_page(client: &mut PlainClient, cursor: &str) -> (String, Vec<String>) {
    let (cursor, keys) = fetch_page(client, cursor);
    assert!(cursor.parse::<u64>().unwrap() < 1 << 46, "the cursor {cursor} has more bits than a position");
    (cursor, keys)
}

#[test]
fn keyspace_commands_cover_the_cluster_across_a_failover() {
    let mut cluster = TestCluster::start(4);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    let expected_keys: BTreeSet<_> = (0..1000).map(|index| format!("key:{index}")).collect();
    let commands: Vec<_> = expected_keys.iter().map(|key| format!("SET {key} 1")).collect();
    assert!(client.execute_pipeline(&commands).iter().all(|reply| reply == "OK"));
    client.assert_replies(&[("SET other 1", "OK"), ("RKV.DBSIZE", "1001"), ("KEYS o*", "[other]")]);
    let (mut cursor, mut keys) = scan_page(&mut client, "0");
    cluster.kill_nodes(&["server-1"]).unwrap();
    while cursor != "0" {
        let page = scan_page(&mut client, &cursor);
        cursor = page.0;
        keys.extend(page.1);
    }
    assert_eq!(keys.into_iter().collect::<BTreeSet<_>>(), expected_keys);
    client.assert_replies(&[("DBSIZE", "1001"), ("FLUSHALL", "OK"), ("DBSIZE", "0"), ("GET other", "nil")]);
}

#[test]
fn dev_runs_a_proxy_that_exports_metrics() {
    let [address, metrics_address] = [(); 2].map(|()| format!("127.0.0.1:{}", find_free_port()));
    let extra_arguments = vec![
        format!("--proxy-port={}", address.split(':').nth(1).unwrap()),
        format!("--proxy-option=metrics-listen={metrics_address}"),
    ];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster = TestCluster::start_with_settings(settings);
    let description = std::fs::read(cluster.get_directory().join("cluster.json")).unwrap();
    let description: serde_json::Value = serde_json::from_slice(&description).unwrap();
    assert_eq!(description["proxy"]["address"], address);
    let mut client = PlainClient::connect(&address);
    client.assert_replies(&[("INCR a", "1"), ("INCR a", "2"), ("MGET a b", "[2 nil]"), ("DBSIZE", "1")]);
    let (mut stream, mut metrics) = (std::net::TcpStream::connect(metrics_address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut metrics).unwrap();
    for expected in [
        "rushkv_proxy_request_latency_seconds_count{command=\"incr\",kind=\"write\"} 2\n",
        "rushkv_proxy_request_latency_seconds_count{command=\"mget\",kind=\"read\"} 1\n",
        "rushkv_proxy_request_latency_seconds_count{command=\"dbsize\",kind=\"read\"} 1\n",
        &format!("rushkv_proxy_buffer_limit_bytes {}\n", 256 << 20),
        "rushkv_proxy_connections 1\n",
    ] {
        assert!(metrics.contains(expected), "{expected} is missing from {metrics}");
    }
}

#[test]
fn non_loopback_address_requires_credentials() {
    let output = Command::new(BINARY)
        .args(["proxy", "--listen", "0.0.0.0:0", "--address", "127.0.0.1:0"])
        .output()
        .unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("requires authentication"));
}

#[tokio::test]
async fn users_keep_their_permissions_over_tls() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path().join("credentials").display().to_string();
    for arguments in [
        vec!["create", &directory],
        vec!["add-user", &directory, "inbox", "--role", "read-write", "--key-prefix", "inbox:"],
    ] {
        assert!(Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success());
    }
    let extra_arguments = vec![format!("--credentials={directory}")];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster =
        common::Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings)
            .unwrap();
    let proxy = Proxy::start(&cluster, &["--credentials", &format!("{directory}/node")]);
    let load_config = |user: &str| {
        let mut config = ClientConfig::new(vec![proxy.address.clone()]);
        config.load_credentials(format!("{directory}/clients/{user}").as_ref()).unwrap();
        config
    };
    for (user, command, expected_error) in [
        ("inbox", "SET inbox:1 x", None),
        ("admin", "SET secret x", None),
        ("inbox", "GET secret", Some("NOPERM")),
        ("inbox", "MGET inbox:1 secret", Some("NOPERM")),
        ("inbox", "FLUSHALL", Some("NOPERM")),
        ("admin", "FLUSHALL", None),
    ] {
        let mut connection = Connection::open_any(&load_config(user)).await.unwrap();
        let reply = connection.execute_command(&command.split(' ').collect::<Vec<_>>()).await.unwrap();
        assert_eq!(
            reply.as_error().map(|text| &text[..6]),
            expected_error.map(str::as_bytes),
            "{user}: {command}"
        );
    }
    let mut config = load_config("inbox");
    config.settings.credentials.as_mut().unwrap().password.push('x');
    for expected in ["WRONGPASS", "NOAUTH"] {
        let error = Connection::open_any(&config).await.err().unwrap();
        assert!(
            error.kind() == ErrorKind::PermissionDenied && error.to_string().starts_with(expected),
            "{error}"
        );
        config.settings.credentials = None;
    }
    let workload_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../workloads/peak.json");
    let mut bench = Command::new(BINARY);
    bench.args(["bench", "--stock", "--rate=500", "--duration=0.3", "--workload", workload_path]);
    bench.args(["--address", &proxy.address, "--credentials", &format!("{directory}/clients/admin")]);
    assert!(bench.output().unwrap().status.success());
    let sidecar = Proxy::start(&cluster, &["--sidecar-credentials", &format!("{directory}/clients/inbox")]);
    sidecar.connect().assert_replies(&[("SET inbox:2 x", "OK"), ("GET secret", "-NOPERM")]);
    // The keys share a slot, so the refused command is in one batch with the others.
    sidecar.connect().assert_replies(&[
        ("INCR inbox:{n}", "1"),
        ("INCR {n}", "-NOPERM"),
        ("INCR inbox:{n}", "2"),
    ]);
    check_removal_of_user(&cluster, &directory, ["inbox", "admin"].map(load_config)).await;
}

/// Removes the user of the first configuration from the servers, and checks that only its connection closes.
async fn check_removal_of_user(cluster: &common::Cluster, directory: &str, configs: [ClientConfig; 2]) {
    let mut removed = Connection::open_any(&configs[0]).await.unwrap();
    let mut remaining = Connection::open_any(&configs[1]).await.unwrap();
    let users_path = format!("{directory}/node/users.toml");
    let users = std::fs::read_to_string(&users_path).unwrap();
    std::fs::write(&users_path, users.replace("\"inbox\"", "\"renamed\"")).unwrap();
    for name in cluster.list_nodes(common::Role::Server) {
        // SAFETY: the process belongs to this test.
        assert_eq!(unsafe { libc::kill(cluster.get_node(&name).pid as i32, libc::SIGHUP) }, 0);
    }
    let wait_for_close = async {
        while removed.execute_command(&["PING"]).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(common::TIMEOUT, wait_for_close).await.expect("the removed user is still connected");
    assert!(remaining.execute_command(&["GET", "secret"]).await.unwrap().as_error().is_none());
}
