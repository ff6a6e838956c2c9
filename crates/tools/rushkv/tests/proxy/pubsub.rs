//! Pub/sub and keyspace notifications, through the proxy and at each server.

use std::io::Write;
use std::process::Command;

use rushkv_resp::encode_request;

use crate::common::{BINARY, Cluster, ClusterSettings, PlainClient, Role, TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

/// Returns the addresses of `proxy` and of all servers.
fn list_endpoints(cluster: &Cluster, proxy: &Proxy) -> Vec<String> {
    let names = cluster.list_nodes(Role::Server);
    let servers = names.iter().map(|name| cluster.get_node(name).address.clone());
    std::iter::once(proxy.address.clone()).chain(servers).collect()
}

/// Sends `commands`, and requires the next pushes and replies to start with `expected_replies`.
#[track_caller]
fn assert_output(client: &mut PlainClient, commands: &[&str], expected_replies: &[&str]) {
    commands.iter().for_each(|command| write!(client.stream, "{command}\r\n").unwrap());
    for expected in expected_replies {
        let reply = client.read_reply().expect("the endpoint closed the connection");
        assert!(reply.starts_with(expected), "got `{reply}` after {commands:?}, expected `{expected}`");
    }
}

fn subscribe_at(address: &str, command: &str) -> PlainClient {
    let mut client = PlainClient::connect(address);
    assert!(client.execute_command(command).contains("subscribe "));
    client
}

fn wait_for_reply(client: &mut PlainClient, command: &str, expected: &str) {
    wait_until(TIMEOUT, || {
        let reply = client.execute_command(command);
        anyhow::ensure!(reply == expected, "`{command}` returned `{reply}`");
        Ok(())
    })
    .unwrap();
}

#[test]
fn subscribers_of_every_endpoint_get_the_messages_of_every_endpoint() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 5, ..Default::default() });
    let proxy = Proxy::start(&cluster, &[]);
    let (endpoints, mut client) = (list_endpoints(&cluster, &proxy), proxy.connect());
    for address in &endpoints {
        let mut subscriber = PlainClient::connect(address);
        assert_output(
            &mut subscriber,
            &["UNSUBSCRIBE", "SUBSCRIBE a b a", "PSUBSCRIBE [ac]*", "SSUBSCRIBE a", "PING", "GET a"],
            &[
                "[unsubscribe nil 0]",
                "[subscribe a 1]",
                "[subscribe b 2]",
                "[subscribe a 2]",
                "[psubscribe [ac]* 3]",
                "[ssubscribe a 1]",
                "[pong ]",
                "-ERR Can't execute 'get'",
            ],
        );
        for address in &endpoints {
            PlainClient::connect(address).assert_replies(&[("PUBLISH a 1", "2"), ("PUBLISH d 1", "0")]);
            assert_output(&mut subscriber, &[], &["[message a 1]", "[pmessage [ac]* a 1]"]);
        }
        client.assert_replies(&[
            ("SPUBLISH a 2", "1"),
            ("PUBSUB NUMSUB a c", "[a 1 c 0]"),
            ("PUBSUB CHANNELS", "[a b]"),
            ("PUBSUB SHARDCHANNELS a*", "[a]"),
            ("PUBSUB NUMPAT", "1"),
        ]);
        let count_subscribers =
            |address: &String| PlainClient::connect(address).execute_command("PUBSUB NUMSUB b");
        assert_eq!(endpoints[1..].iter().map(count_subscribers).filter(|reply| reply == "[b 1]").count(), 1);
        assert_output(
            &mut subscriber,
            &["UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE a", "PING"],
            &[
                "[smessage a 2]",
                "[unsubscribe a 2]",
                "[unsubscribe b 1]",
                "[punsubscribe [ac]* 0]",
                "[sunsubscribe a 0]",
                "PONG",
            ],
        );
        client.assert_replies(&[("PUBLISH a 3", "0")]);
        assert_output(
            &mut subscriber,
            &["SUBSCRIBE a", "RESET", "PING"],
            &["[subscribe a 1]", "RESET", "PONG"],
        );
        drop(subscribe_at(address, "SUBSCRIBE a"));
        wait_for_reply(&mut client, "PUBSUB CHANNELS", "[]");
    }
}

#[test]
fn resp3_subscriber_runs_commands_and_gets_messages_while_it_blocks() {
    let cluster = TestCluster::start_without_failover(ClusterSettings::default());
    let proxy = Proxy::start(&cluster, &[]);
    for address in [proxy.address.clone(), crate::blocking::find_primary(&cluster)] {
        let (mut subscriber, mut client) = (PlainClient::connect(&address), proxy.connect());
        let key = (0..).find(|key| subscriber.execute_command(&format!("EXISTS {key}")) == "0").unwrap();
        let commands = ["HELLO 3", "SUBSCRIBE a", "PING", &format!("BLPOP {key} 0")];
        assert_output(&mut subscriber, &commands, &["{", "Push(", "PONG"]);
        client.assert_replies(&[("PUBLISH a 1", "1")]);
        assert_output(&mut subscriber, &[], &["Push("]);
        client.assert_replies(&[(&format!("RPUSH {key} item"), "1")]);
        assert_output(&mut subscriber, &["UNSUBSCRIBE"], &[&format!("[{key} item]"), "Push("]);
    }
}

#[test]
fn client_reply_discards_replies_but_no_push() {
    let cluster = TestCluster::start_without_failover(crate::blocking::create_settings());
    let proxy = Proxy::start(&cluster, &[]);
    for address in [proxy.address.clone(), crate::blocking::find_primary(&cluster)] {
        let mut client = PlainClient::connect(&address);
        for (commands, replies) in [
            ("SET a 0; CLIENT REPLY SKIP; INCR a; PING; INCR a", "OK; PONG; 2"),
            ("CLIENT REPLY SKIP; CLIENT REPLY SKIP; UNKNOWN; CLIENT REPLY x", "-ERR syntax"),
            (
                "SETRANGE b 2000000 x; CLIENT REPLY SKIP; GET b; CLIENT REPLY SKIP; BLPOP c 0.01; DEL b",
                "2000001; 1",
            ),
            (
                "CLIENT REPLY OFF; INCR a; CLUSTER SLOTS; CLIENT REPLY SKIP; MULTI; INCR a; EXEC; CLIENT REPLY ON",
                "OK",
            ),
            ("GET a; CLIENT REPLY SKIP; SUBSCRIBE d; PING; RESET", "4; [subscribe d 1]; [pong ]; RESET"),
            ("HELLO 3; CLIENT REPLY OFF; SUBSCRIBE d; PUBLISH d m", "{; Push(; Push("),
            ("PING; RESET; PING", "RESET; PONG"),
        ] {
            let replies: Vec<_> = replies.split("; ").collect();
            assert_output(&mut client, &[&commands.replace("; ", "\r\n")], &replies);
        }
    }
}

#[test]
fn own_message_follows_the_reply_of_its_request() {
    let cluster = TestCluster::start_without_failover(ClusterSettings::default());
    let proxy = Proxy::start(&cluster, &[]);
    for address in list_endpoints(&cluster, &proxy) {
        let mut client = PlainClient::connect(&address);
        let key = (0..).find(|key| client.execute_command(&format!("EXISTS {key}")) == "0");
        let (key, channel) = (key.unwrap(), address.replace(':', "-"));
        assert_output(&mut client, &["HELLO 3", &format!("SUBSCRIBE {channel}")], &["{", "Push("]);
        let (command, script) = (
            format!("PUBLISH {channel} m"),
            format!("EVAL \"redis.call('publish', '{channel}', 'm')\" 1 {key}"),
        );
        for _ in 0..20 {
            assert_output(&mut client, &[&command], &["1", "Push("]);
            assert_output(&mut client, &[&script], &["nil", "Push("]);
            assert_output(
                &mut client,
                &["MULTI", &format!("DEL {key}"), &command, "EXEC"],
                &["OK", "QUEUED", "QUEUED", "[0 ", "Push("],
            );
        }
        // The message must not wait for the end of the blocked command.
        assert_output(
            &mut client,
            &[&format!("{command}\r\nXREAD BLOCK 0 STREAMS {key} $")],
            &["1", "Push("],
        );
    }
}

#[test]
fn pipeline_of_commands_scripts_and_transactions_publishes_in_order() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 5, ..Default::default() });
    let proxy = Proxy::start(&cluster, &[]);
    let (mut subscriber, mut client) = (subscribe_at(&proxy.address, "SUBSCRIBE a"), proxy.connect());
    let build_commands = |index: usize| match index % 7 {
        0 | 1 => vec![format!("EVAL \"redis.call('publish', 'a', {index})\" 1 key{index}")],
        2 => vec![format!("EVAL \"redis.call('publish', 'a', {index})\" 0")],
        3 => vec!["MULTI".into(), format!("PUBLISH a {index}"), format!("SET key{index} 1"), "EXEC".into()],
        4 => vec!["MULTI".into(), format!("PUBLISH a {index}"), "PUBLISH b 1".into(), "EXEC".into()],
        _ => vec![format!("PUBLISH a {index}")],
    };
    let replies = client.execute_pipeline(&(0..200).flat_map(build_commands).collect::<Vec<_>>());
    assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
    (0..200).for_each(|index| assert_eq!(subscriber.read_reply().unwrap(), format!("[message a {index}]")));
    client.assert_replies(&[
        (
            "EVAL \"redis.call('publish', 'a', 'refused') redis.call('sort', KEYS[1])\" 1 key",
            "-ERR RushKV lacks",
        ),
        ("WATCH key", "OK"),
        ("SET key 1", "OK"),
        ("MULTI", "OK"),
        ("PUBLISH a aborted", "QUEUED"),
        ("EXEC", "nil"),
        ("RKV.ONCE a id PUBLISH a once", "1"),
        ("RKV.ONCE a id PUBLISH a once", "1"),
        ("PUBLISH a last", "1"),
        (&format!("PUBLISH {} 1", "a".repeat(2049)), "-ERR channel or pattern size of 2049 bytes"),
    ]);
    assert_output(&mut subscriber, &[], &["[message a once]", "[message a last]"]);
}

#[test]
fn transaction_across_slots_publishes_in_order() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 5, ..Default::default() });
    let proxy = Proxy::start(&cluster, &["--allow-non-atomic"]);
    let (mut subscriber, mut client) = (subscribe_at(&proxy.address, "SUBSCRIBE a"), proxy.connect());
    let steps =
        (0..50).flat_map(|index| [format!("INCRBY key{index} {index}"), format!("PUBLISH a {index}")]);
    let commands: Vec<_> = ["MULTI".to_owned()].into_iter().chain(steps).chain(["EXEC".to_owned()]).collect();
    let reply = client.execute_pipeline(&commands).pop().unwrap();
    let values = reply.trim_matches(['[', ']']).split(' ').step_by(2);
    assert!(values.eq((0..50).map(|index| index.to_string())), "{reply}");
    (0..50).for_each(|index| assert_eq!(subscriber.read_reply().unwrap(), format!("[message a {index}]")));
}

#[test]
fn config_set_at_the_proxy_waits_for_the_primaries() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &[]);
    let (_subscriber, mut client) =
        (subscribe_at(&proxy.address, "SUBSCRIBE __keyspace@0__:key"), proxy.connect());
    let primary = cluster.find_node(&cluster.fetch_status().unwrap().partitions[0].primary).unwrap();
    cluster.freeze_node(&primary).unwrap();
    crate::common::wait_until_stopped(cluster.get_node(&primary).pid);
    let start_time = std::time::Instant::now();
    client.assert_replies(&[("CONFIG SET notify-keyspace-events KA", "OK")]);
    assert!(start_time.elapsed().as_secs() >= 1, "the reply has preceded the acknowledgment and its timeout");
    cluster.resume_node(&primary).unwrap();
}

#[test]
fn subscriptions_of_the_proxy_outlast_a_kill_and_a_freeze() {
    let mut cluster = TestCluster::start(5);
    let proxy = Proxy::start(&cluster, &[]);
    let mut subscribers: Vec<_> =
        (0..40).map(|index| subscribe_at(&proxy.address, &format!("SUBSCRIBE c{index}"))).collect();
    let (mut pattern_subscriber, mut client) =
        (subscribe_at(&proxy.address, "PSUBSCRIBE c*"), proxy.connect());
    let names = cluster.list_nodes(Role::Server);
    for round in 0..3 {
        match round {
            1 => cluster.kill_nodes(&names[..1]).unwrap(),
            2 => cluster.freeze_node(&names[1]).unwrap(),
            _ => {}
        }
        for (index, subscriber) in subscribers.iter_mut().enumerate() {
            client.assert_replies(&[(&format!("PUBLISH c{index} {round}"), "2")]);
            assert_eq!(subscriber.read_reply().unwrap(), format!("[message c{index} {round}]"));
            assert_eq!(pattern_subscriber.read_reply().unwrap(), format!("[pmessage c* c{index} {round}]"));
        }
    }
    cluster.resume_node(&names[1]).unwrap();
}

#[test]
fn subscriber_that_does_not_read_is_disconnected_and_delays_no_other() {
    let cluster = TestCluster::start_without_failover(ClusterSettings::default());
    let proxy = Proxy::start(&cluster, &["--threads=1"]);
    for address in &list_endpoints(&cluster, &proxy)[..2] {
        let [mut stalled, mut reader] = [(); 2].map(|()| subscribe_at(address, "SUBSCRIBE a"));
        let (mut client, payload, mut request) = (proxy.connect(), "m".repeat(500_000), Vec::new());
        encode_request(&mut request, &["PUBLISH", "a", &payload]);
        let mut publish_message = || {
            client.stream.write_all(&request).unwrap();
            assert!(reader.read_reply().unwrap() == format!("[message a {payload}]"));
            client.read_reply().unwrap()
        };
        // The bound is 32 MiB, and the sockets buffer a few more.
        let message_count =
            (0..200).find(|_| publish_message() == "1").expect("the subscriber stays connected");
        assert!(message_count >= 64, "the subscriber was disconnected after {message_count} messages");
        assert!(std::iter::from_fn(|| stalled.read_reply()).count() < message_count);
        drop(reader);
        wait_for_reply(&mut client, "PUBSUB NUMSUB a", "[a 0]");
    }
}

#[test]
fn subscriptions_beyond_the_memory_limits_are_refused_and_the_others_stay() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &["--threads=1"]);
    let (endpoints, mut subscribers) = (list_endpoints(&cluster, &proxy), Vec::new());
    let mut witness = subscribe_at(&proxy.address, "SUBSCRIBE news");
    // Each pattern is charged 2 MB. A server's hub has 32 MiB, and its registry 64 MiB.
    for (address, expected_count, expected_error) in
        [(&endpoints[1], 16, "-OOM the subscriptions"), (&endpoints[0], 16, "-OOM a server")]
    {
        for index in 0..=expected_count {
            let mut subscriber = PlainClient::connect(address);
            let reply = subscriber.execute_command(&format!("PSUBSCRIBE {index:02}*{}", "?".repeat(1000)));
            assert!(
                reply.starts_with(if index < expected_count { "[psubscribe" } else { expected_error }),
                "{index}: {reply}"
            );
            subscribers.push(subscriber);
        }
    }
    proxy.connect().assert_replies(&[("PUBLISH news m", "1")]);
    assert_eq!(witness.read_reply().unwrap(), "[message news m]");
}

#[test]
fn subscriber_is_disconnected_when_a_server_drops_the_messages_for_its_proxy() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &["--threads=1"]);
    let [mut subscriber, _other_subscriber] =
        ["SUBSCRIBE small", "SUBSCRIBE large"].map(|command| subscribe_at(&proxy.address, command));
    let (mut publisher, mut request) =
        (PlainClient::connect(&cluster.fetch_status().unwrap().partitions[0].primary), Vec::new());
    encode_request(&mut request, &["PUBLISH", "large", &"m".repeat(4 << 20)]);
    proxy.run_while_frozen(|| {
        let is_link_ended = |_: &usize| {
            publisher.stream.write_all(&request).unwrap();
            publisher.read_reply().unwrap() == "0"
        };
        (0..100).find(is_link_ended).expect("the server buffers without a limit");
    });
    let error = subscriber.stream.peek(&mut [0]).err().map(|error| error.kind());
    assert_ne!(error, Some(std::io::ErrorKind::WouldBlock), "the subscriber stays connected");
    assert_eq!(subscriber.read_reply(), None);
}

#[test]
fn subscriptions_are_served_or_refused_at_the_client_limit() {
    let extra_arguments = vec!["--server-option=max-clients=20".to_owned()];
    let settings = ClusterSettings {
        server_count: 3,
        partition_count: 1,
        extra_arguments,
        ..ClusterSettings::default()
    };
    let cluster = TestCluster::start_without_failover(settings);
    let partition = cluster.fetch_status().unwrap().partitions.remove(0);
    let mut clients = vec![PlainClient::connect(&partition.primary)];
    wait_for_reply(&mut clients[0], "PUBLISH news m", "0");
    // The connection of `admin` may close late, and free its slot.
    wait_until(TIMEOUT, || {
        clients.extend((0..20).map(|_| PlainClient::connect(&partition.primary)));
        let proxy = Proxy::start(&cluster, &[]);
        let reply = proxy.connect().execute_command("SUBSCRIBE other");
        anyhow::ensure!(reply.contains("max number of clients"), "SUBSCRIBE returned {reply}");
        Ok(())
    })
    .unwrap();
    let mut subscriber = subscribe_at(&partition.backups[0], "SUBSCRIBE news");
    wait_for_reply(&mut clients[0], "PUBLISH news m", "1");
    assert_eq!(subscriber.read_reply().unwrap(), "[message news m]");
}

#[test]
fn channels_are_limited_by_the_key_prefixes_and_the_role() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path().join("credentials").display().to_string();
    for arguments in [
        vec!["create", &directory],
        vec!["add-user", &directory, "writer", "--role", "read-write", "--key-prefix", "a:"],
        vec!["add-user", &directory, "reader", "--role", "read-only"],
    ] {
        assert!(Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success());
    }
    let extra_arguments = vec![format!("--credentials={directory}")];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster =
        Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings).unwrap();
    let [writer_proxy, reader_proxy] = ["writer", "reader"].map(|user| {
        Proxy::start(&cluster, &["--sidecar-credentials", &format!("{directory}/clients/{user}")])
    });
    let mut reader = reader_proxy.connect();
    reader.assert_replies(&[("PUBLISH a:1 m", "-NOPERM User reader"), ("SUBSCRIBE b", "[subscribe b 1]")]);
    reader.assert_replies(&[("SUBSCRIBE a:1", "[subscribe a:1 2]")]);
    let refusal = "-NOPERM No permissions to access a channel";
    writer_proxy.connect().assert_replies(&[
        ("SUBSCRIBE a:1 b", refusal),
        ("PSUBSCRIBE a*", refusal),
        ("SUBSCRIBE __keyevent@0__:set", refusal),
        ("PUBLISH b m", refusal),
        ("MULTI", "OK"),
        ("SET a:1 1", "QUEUED"),
        ("PUBLISH b m", "QUEUED"),
        ("EXEC", refusal),
        ("EVAL \"return redis.pcall('publish', 'b', 'm')\" 1 a:1", refusal),
        ("PUBSUB CHANNELS", "[a:1]"),
        ("PUBSUB NUMSUB b", "[b 0]"),
        ("PUBLISH a:1 m", "1"),
        ("PSUBSCRIBE a:*", "[psubscribe a:* 1]"),
    ]);
    assert_output(&mut reader, &[], &["[message a:1 m]"]);
}

#[test]
fn expiry_of_the_last_field_is_reported_as_a_field_expiry_and_a_deletion() {
    let cluster = TestCluster::start_without_failover(ClusterSettings::default());
    let proxy = Proxy::start(&cluster, &["--notify-keyspace-events=Kghx"]);
    let mut subscriber = subscribe_at(&proxy.address, "SUBSCRIBE __keyspace@0__:hash");
    proxy.connect().assert_replies(&[("HSETEX hash PX 20 FIELDS 1 field 1", "1")]);
    for event in ["hset", "hexpire", "hexpired", "del"] {
        assert_eq!(subscriber.read_reply().unwrap(), format!("[message __keyspace@0__:hash {event}]"));
    }
}

#[test]
fn expiry_is_reported_without_a_command_and_spares_keys_whose_deadline_was_removed() {
    let cluster = TestCluster::start_without_failover(ClusterSettings::default());
    let proxy = Proxy::start(&cluster, &["--notify-keyspace-events=Exh"]);
    let (mut subscriber, mut client) = (subscribe_at(&proxy.address, "PSUBSCRIBE *expired"), proxy.connect());
    let replies = client.execute_pipeline(&[
        "MULTI",
        "SET {k}persistent 1 PX 10",
        "PERSIST {k}persistent",
        "HSET {k}hash kept 1",
        "HSETEX {k}hash PX 20 FIELDS 1 expiring 1",
        "SET {k}last 1 PX 500",
        "EXEC",
    ]);
    assert_eq!(replies[6], "[OK 1 1 1 OK]");
    let events = ["hexpired {k}hash", "expired {k}last"]
        .map(|event| format!("[pmessage *expired __keyevent@0__:{event}]"));
    let mut pushes = [(); 2].map(|()| subscriber.read_reply().unwrap());
    pushes.sort_by(|left, right| right.cmp(left));
    assert_eq!(pushes, events);
    client.assert_replies(&[
        ("PTTL {k}persistent", "-1"),
        ("HKEYS {k}hash", "[kept]"),
        ("PTTL {k}hash", "-1"),
    ]);
}

#[test]
fn keyspace_notifications_are_off_until_an_endpoint_asks_for_them() {
    let cluster = TestCluster::start_without_failover(ClusterSettings::default());
    let proxy = Proxy::start(&cluster, &[]);
    let (mut client, endpoints) = (proxy.connect(), list_endpoints(&cluster, &proxy));
    let mut unnotified = subscribe_at(&endpoints[2], "PSUBSCRIBE *");
    for address in &endpoints[..2] {
        PlainClient::connect(address).assert_replies(&[
            ("CONFIG SET notify-keyspace-events Km", "-ERR CONFIG SET failed: unsupported event class 'm'"),
            ("CONFIG SET notify-keyspace-events EKgxl", "OK"),
            ("CONFIG GET notify-keyspace-events", "[notify-keyspace-events glxKE]"),
        ]);
        let mut subscriber = subscribe_at(address, "SUBSCRIBE __keyspace@0__:k");
        subscriber
            .assert_replies(&[("SUBSCRIBE __keyevent@0__:expired", "[subscribe __keyevent@0__:expired 2]")]);
        client.execute_pipeline(&[
            "RPUSH k 1",
            "EVAL \"redis.call('lpop', KEYS[1])\" 1 k",
            "DEL k",
            "SET k 1 PX 50",
        ]);
        for event in ["rpush", "lpop", "del", "expire", "expired"] {
            assert_eq!(subscriber.read_reply().unwrap(), format!("[message __keyspace@0__:k {event}]"));
        }
        assert_eq!(subscriber.read_reply().unwrap(), "[message __keyevent@0__:expired k]");
    }
    client.assert_replies(&[("PUBLISH k last", "1")]);
    assert_eq!(unnotified.read_reply().unwrap(), "[pmessage * k last]");
}
