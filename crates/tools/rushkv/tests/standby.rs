//! `rushkv standby` on two clusters of real processes.

mod common;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use common::secure_cluster::SecureCluster;
use common::{
    BINARY, Cluster, ClusterSettings, PlainClient, Process, Role, TIMEOUT, TestCluster, wait_until,
};
use rushkv_chaos::{ChaosReport, Recorder, RecorderSettings};
use rushkv_check::history::CheckSettings;
use rushkv_client::{Client, ClientConfig, Reply};
use serde_json::Value;

const PARTITION_COUNT: u32 = 8;

fn create_settings() -> ClusterSettings {
    ClusterSettings {
        server_count: 3,
        manager_count: 3,
        partition_count: PARTITION_COUNT,
        ..ClusterSettings::default()
    }
}

/// Returns `rushkv standby` with the arguments that spaces separate in `line`.
fn create_command(active: &Cluster, standby: &Cluster, line: &str) -> Command {
    let mut command = active.create_tool_command("standby");
    command.args(["--standby", &standby.list_addresses().join(",")]).args(line.split(' '));
    command
}

/// Returns the output of the command, or its error output.
fn run_command(active: &Cluster, standby: &Cluster, line: &str) -> Result<String> {
    let output = create_command(active, standby, line).output()?;
    let stdout = String::from_utf8(output.stdout)?;
    ensure!(output.status.success(), "{line}: {stdout}{}", String::from_utf8_lossy(&output.stderr));
    Ok(stdout)
}

#[track_caller]
fn assert_refusal(active: &Cluster, standby: &Cluster, line: &str, expected: &str) {
    let error = run_command(active, standby, line).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

/// Waits until all partitions follow and lack nothing.
fn wait_for_standby(active: &Cluster, standby: &Cluster) {
    wait_until(TIMEOUT, || {
        let status = run_command(active, standby, "status")?;
        ensure!(status.contains("lack 0 log entries"), "{status}");
        Ok(())
    })
    .unwrap();
}

fn start_pair() -> [TestCluster; 2] {
    [(); 2].map(|()| {
        let cluster = TestCluster::start_in_memory(create_settings());
        cluster.run_admin(&["changes", "enable"]).unwrap();
        cluster
    })
}

/// Attaches once every server knows that the log is retained.
fn attach_standby(active: &Cluster, standby: &Cluster, options: &str) {
    wait_until(TIMEOUT, || run_command(active, standby, &format!("attach{options}"))).unwrap();
}

fn start_proxy(cluster: &Cluster) -> (Process, String) {
    let mut command = cluster.create_tool_command("proxy");
    let mut child = command
        .args(["--listen=127.0.0.1:0", "--reply-timeout=15000"])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut line = String::new();
    BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
    (Process(child), line.trim().strip_prefix("proxy listening on ").unwrap().to_owned())
}

#[test]
fn one_history_across_switchovers_and_crashes_is_linearizable_with_tls_and_users() {
    let first = SecureCluster::start(create_settings());
    let mut clusters = [first.start_peer(create_settings()), first];
    clusters.iter().for_each(|cluster| drop(cluster.run_admin_line("changes enable").unwrap()));
    let users = clusters[1].directory.path().join("credentials/clients");
    let [admin, reader] =
        ["admin", "inbox"].map(|user| format!(" --credentials {}", users.join(user).display()));
    assert_refusal(&clusters[0], &clusters[1], &format!("attach{reader}"), "NOPERM");

    let mut config = ClientConfig::new(clusters[0].list_addresses());
    config.load_credentials(&users.join("admin")).unwrap();
    config.settings.call_timeout = TIMEOUT;
    let recorder =
        Recorder::start(&RecorderSettings { rate: 2_000, ..RecorderSettings::new(config, 1) }).unwrap();
    let wait_for_operations = || {
        let count = recorder.count_operations() + 1_000;
        wait_until(TIMEOUT, || {
            (recorder.count_operations() >= count).then_some(()).context("the load has stalled")
        })
        .unwrap();
    };
    wait_for_operations();
    attach_standby(&clusters[0], &clusters[1], &admin);
    for round in 0..6 {
        let [active, standby] = &mut clusters;
        // Each round kills the previous agent, and most also kill a server of one side.
        let _agent = Process(create_command(active, standby, &format!("replicate{admin}")).spawn().unwrap());
        wait_until(TIMEOUT, || run_command(active, standby, &format!("status{admin}"))).unwrap();
        let mut switchover =
            Process(create_command(active, standby, &format!("switch{admin}")).spawn().unwrap());
        if let Some(cluster) =
            [None, Some(&mut *active), Some(&mut *standby)].into_iter().nth(round % 3).unwrap()
        {
            let name = [cluster.list_nodes(Role::Server).remove(round / 2)];
            cluster.kill_nodes(&name).unwrap();
            cluster.restart_nodes(&name).unwrap();
        }
        assert!(switchover.0.wait().unwrap().success());
        wait_for_operations();
        for cluster in [&*active, &*standby] {
            wait_until(TIMEOUT, || {
                ensure!(
                    cluster.run_admin_line("status --json")?.contains(r#""healthy":true"#),
                    "not healthy"
                );
                Ok(())
            })
            .unwrap();
        }
        clusters.reverse();
    }
    let (recording, mut report) = (recorder.finish_recording(), ChaosReport::default());
    report.check_history(
        &recording.history,
        &CheckSettings { partition_count: PARTITION_COUNT, ..CheckSettings::default() },
    );
    assert_eq!((report.violations, recording.unanswered_count), (Vec::new(), 0));
    clusters
        .iter()
        .for_each(|cluster| drop(wait_until(TIMEOUT, || cluster.run_admin_line("verify")).unwrap()));
}

/// Returns the counter of an agent, once all partitions follow and it includes the large write.
fn read_copied_bytes(metrics_address: std::net::SocketAddr) -> Result<u64> {
    let (mut stream, mut text) = (TcpStream::connect(metrics_address)?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
    stream.read_to_string(&mut text)?;
    ensure!(text.contains("rushkv_standby_partitions{state=\"following\"} 8"), "{text}");
    let byte_count: u64 = text
        .lines()
        .find_map(|line| line.strip_prefix("rushkv_standby_copied_bytes_total "))
        .unwrap()
        .parse()?;
    ensure!(byte_count > 40_000_000, "{text}");
    Ok(byte_count)
}

#[test]
fn proxy_follows_switchovers_exactly_once_and_a_failback_copies_nothing() {
    let [first, second] = start_pair();
    let (_proxy, address) = start_proxy(&first);
    let mut client = PlainClient::connect(&address);
    attach_standby(&first, &second, "");
    let metrics_address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _agent = Process(
        create_command(&first, &second, &format!("replicate --metrics-listen {metrics_address}"))
            .spawn()
            .unwrap(),
    );
    wait_for_standby(&first, &second);
    // One write that exceeds the limit of a request.
    let script =
        "EVAL \"for i=1,5 do redis.call('SET', KEYS[1]..i, string.rep(i, 8000000)) end return 1\" 1 {large}";
    client.assert_replies(&[(script, "1")]);
    wait_for_standby(&first, &second);
    let copied_bytes = wait_until(TIMEOUT, || read_copied_bytes(metrics_address)).unwrap();

    let (mut watcher, mut consumer) = (PlainClient::connect(&address), PlainClient::connect(&address));
    watcher.assert_replies(&[("WATCH absent", "OK")]);
    client.assert_replies(&[("SET absent 1", "OK"), ("DEL absent", "1")]);
    consumer.stream.write_all(b"BLPOP queue 0\r\n").unwrap();
    let (is_stopped, increment_count) = (AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut client = PlainClient::connect(&address);
            while !is_stopped.load(Ordering::Relaxed) {
                let count = increment_count.fetch_add(1, Ordering::Relaxed) + 1;
                let replies = client
                    .execute_pipeline(&Vec::from_iter((0..16).map(|index| format!("INCR counter:{index}"))));
                assert_eq!(replies, vec![count.to_string(); 16]);
            }
        });
        let results = [(&first, &second), (&second, &first), (&first, &second)]
            .map(|(active, standby)| run_command(active, standby, "switch"));
        is_stopped.store(true, Ordering::Relaxed);
        results.into_iter().for_each(|result| assert!(result.unwrap().contains("serves 8 partitions")));
    });
    watcher.assert_replies(&[("MULTI", "OK"), ("SET absent 2", "QUEUED"), ("EXEC", "nil")]);
    watcher.assert_replies(&[
        ("WATCH absent", "OK"),
        ("MULTI", "OK"),
        ("SET absent 2", "QUEUED"),
        ("EXEC", "[OK]"),
    ]);
    client.assert_replies(&[("RPUSH queue item", "1"), ("STRLEN {large}5", "8000000")]);
    assert_eq!(consumer.read_reply().unwrap(), "[queue item]");
    client.assert_replies(&[("DBSIZE", "22")]);
    wait_for_standby(&second, &first);
    let max_bytes = copied_bytes + 8_000_000 + increment_count.into_inner() * 16 * 200;
    assert!(wait_until(TIMEOUT, || read_copied_bytes(metrics_address)).unwrap() < max_bytes);

    let replies: Vec<_> = first
        .list_addresses()
        .iter()
        .map(|address| PlainClient::connect(address).execute_command("GET absent"))
        .collect();
    assert!(
        replies.iter().all(|reply| reply.starts_with("-MOVED") || reply.contains("is served by cluster")),
        "{replies:?}"
    );
    // The proxy has the routes of the second cluster, and no longer needs the first.
    drop(first);
    PlainClient::connect(&address).assert_replies(&[("GET absent", "2")]);
}

#[test]
fn proxy_closes_its_subscribers_after_a_switchover_and_serves_new_ones_from_the_active_side() {
    let [first, second] = start_pair();
    let (_proxy, address) = start_proxy(&first);
    attach_standby(&first, &second, "");
    let _agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    for (active, standby) in [(&first, &second), (&second, &first), (&first, &second)] {
        // Each thread of the proxy has its own hub. One that starts after a switchover first links to the standby.
        let mut subscriber = wait_until(TIMEOUT, || {
            let mut subscriber = PlainClient::connect(&address);
            subscriber.stream.write_all(b"SUBSCRIBE news\r\n").unwrap();
            anyhow::ensure!(subscriber.read_reply().is_some(), "the proxy has closed the subscriber");
            let receiver_count = PlainClient::connect(&address).execute_command("PUBLISH news hello");
            anyhow::ensure!(receiver_count == "1", "PUBLISH returned {receiver_count}");
            Ok(subscriber)
        })
        .unwrap();
        assert_eq!(subscriber.read_reply().unwrap(), "[message news hello]");
        wait_for_standby(active, standby);
        run_command(active, standby, "switch").unwrap();
        subscriber.stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert_eq!(std::io::Read::read(&mut subscriber.stream, &mut [0]).unwrap(), 0);
    }
}

#[test]
fn first_subscription_after_a_switchover_goes_to_the_active_side() {
    let [first, second] = start_pair();
    let (_proxy, address) = start_proxy(&first);
    attach_standby(&first, &second, "");
    let _agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    wait_for_standby(&first, &second);
    run_command(&first, &second, "switch").unwrap();
    let mut publisher = PlainClient::connect(&address);
    publisher.assert_replies(&[("PUBLISH news early", "0")]);
    // A probe can time out on a busy machine. Each new proxy has no hub.
    wait_until(TIMEOUT, || {
        let (_proxy, address) = start_proxy(&first);
        let mut subscriber = PlainClient::connect(&address);
        subscriber.stream.write_all(b"SUBSCRIBE news\r\n").unwrap();
        anyhow::ensure!(subscriber.read_reply().is_some(), "the proxy has closed the subscriber");
        publisher.execute_command("PUBLISH news hello");
        anyhow::ensure!(subscriber.read_reply().is_some(), "the subscriber has missed the message");
        Ok(())
    })
    .unwrap();
}

#[test]
fn servers_of_the_standby_close_their_subscribers() {
    let [first, second] = start_pair();
    attach_standby(&first, &second, "");
    let _agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    wait_for_standby(&first, &second);
    let send_command = |cluster: &Cluster, command: &str| {
        let mut subscriber = PlainClient::connect(&cluster.list_addresses()[0]);
        subscriber.stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        subscriber.stream.write_all(format!("{command} news\r\n").as_bytes()).unwrap();
        subscriber
    };
    let commands = ["subscribe", "psubscribe", "ssubscribe"];
    let subscribe_all = |cluster| {
        commands.map(|command| {
            let mut subscriber = send_command(cluster, command);
            assert_eq!(subscriber.read_reply().unwrap(), format!("[{command} news 1]"));
            subscriber
        })
    };
    let former_subscribers = subscribe_all(&first);
    run_command(&first, &second, "switch").unwrap();
    for mut subscriber in former_subscribers.into_iter().chain([send_command(&first, "subscribe")]) {
        std::io::Read::read_to_end(&mut subscriber.stream, &mut Vec::new()).unwrap();
    }
    subscribe_all(&second);
}

#[test]
fn promotion_reports_the_lost_writes_and_the_former_side_is_seeded_again() {
    let [mut first, second] = start_pair();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let execute_line = |cluster: &Cluster, line: &str| {
        let mut config = ClientConfig::new(cluster.list_addresses());
        config.settings.call_timeout = TIMEOUT;
        let arguments: Vec<_> = line.split(' ').collect();
        runtime.block_on(async { Client::new(config).execute_command(&arguments).await.unwrap().reply })
    };
    execute_line(&first, "SET kept 1");
    wait_until(TIMEOUT, || {
        let error = run_command(&second, &first, "attach").unwrap_err().to_string();
        ensure!(error.contains("has keys on the standby"), "{error}");
        Ok(())
    })
    .unwrap();
    assert_refusal(&first, &first, "attach", "same cluster");
    assert_refusal(&first, &second, "promote --accept-data-loss", "has never been attached");
    attach_standby(&first, &second, "");
    assert_refusal(&first, &second, "promote --accept-data-loss", "still being seeded");
    assert_refusal(&first, &second, "switch", "is seeding");
    let agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    wait_for_standby(&first, &second);
    drop(agent);

    ["RKV.ONCE lost:1 request INCR lost:1", "HSET lost:2 field value"]
        .into_iter()
        .for_each(|line| drop(execute_line(&first, line)));
    let old_version = execute_line(&first, "RKV.VERSION lost:1");
    let servers = first.list_nodes(Role::Server);
    first.kill_nodes(&servers).unwrap();
    assert_refusal(&first, &second, "promote", "pass --accept-data-loss");
    let report = run_command(&first, &second, "promote --accept-data-loss").unwrap();
    assert_eq!(
        report.matches("has the writes through version").count(),
        PARTITION_COUNT as usize,
        "{report}"
    );
    assert_eq!(
        [execute_line(&second, "EXISTS kept"), execute_line(&second, "EXISTS lost:1")],
        [1, 0].map(Reply::Integer)
    );
    execute_line(&second, "SET lost:1 10");
    assert!(execute_line(&second, "RKV.VERSION lost:1").as_integer() > old_version.as_integer());

    first.restart_nodes(&servers).unwrap();
    first.wait_until_healthy(TIMEOUT).unwrap();
    assert_refusal(&first, &second, "lost", "conflicting");
    let _agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    let events = wait_until(TIMEOUT, || run_command(&first, &second, "lost")).unwrap();
    let mut keys: Vec<_> =
        events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["key"].to_string()).collect();
    keys.sort();
    assert_eq!(keys, ["\"lost:1\"", "\"lost:2\""]);
    // A client that starts at the former side is referred to the promoted one.
    assert_eq!(execute_line(&first, "INCR lost:1"), Reply::Integer(11));

    assert_refusal(&second, &first, "attach", "--replace");
    assert_refusal(&first, &second, "attach --replace", "not served by the first cluster");
    attach_standby(&second, &first, " --replace");
    wait_for_standby(&second, &first);
    run_command(&second, &first, "switch").unwrap();
    // The record of the lost request has been deleted with its write.
    assert_eq!(execute_line(&first, "RKV.ONCE lost:1 request INCR lost:1"), Reply::Integer(12));
    assert_eq!(execute_line(&first, "EXISTS lost:2"), Reply::Integer(0));
    assert!(!Command::new(BINARY).args(["standby", "status"]).output().unwrap().status.success());
}

/// Returns a pair without an agent, whose second side lacks one write.
fn start_lagging_pair() -> [TestCluster; 2] {
    let [first, second] = start_pair();
    attach_standby(&first, &second, "");
    let agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    wait_for_standby(&first, &second);
    drop(agent);
    common::execute_on_primary(&first.list_addresses()[0], "SET lost 1");
    [first, second]
}

/// Returns a pair whose second side has been promoted while the first was unreachable.
fn start_promoted_pair() -> [TestCluster; 2] {
    let [first, second] = start_lagging_pair();
    let silent_server = TcpListener::bind("127.0.0.1:0").unwrap();
    let output = promote_standby(&second, &["--address", &silent_server.local_addr().unwrap().to_string()]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("may still accept writes"), "{output:?}");
    [first, second]
}

fn promote_standby(standby: &Cluster, options: &[&str]) -> std::process::Output {
    let addresses = standby.list_addresses().join(",");
    let arguments = ["standby", "promote", "--accept-data-loss", "--standby", &addresses];
    let output = Command::new(BINARY).args(arguments).args(options).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output
}

#[test]
fn switchover_leaves_a_cluster_whose_managers_are_down() {
    let [mut first, second] = start_lagging_pair();
    let managers = first.list_nodes(Role::Manager);
    first.kill_nodes(&managers).unwrap();
    run_command(&first, &second, "switch").unwrap();
    let status = run_command(&second, &first, "status").unwrap();
    assert!(
        status.contains("8 following") && status.lines().next().unwrap().contains("serves 8"),
        "{status}"
    );
    assert_eq!(common::execute_on_primary(&second.list_addresses()[0], "GET lost"), "1");
}

#[test]
fn promotion_stops_a_former_side_that_answers() {
    for has_address in [true, false] {
        let [first, second] = start_lagging_pair();
        let options = ["--address", &first.list_addresses()[0]];
        promote_standby(&second, if has_address { &options } else { &[] });
        let status = run_command(&first, &second, "status").unwrap_err().to_string();
        assert!(status.contains("serves 0 partitions") && status.contains("8 superseded"), "{status}");
        let event: Value = serde_json::from_str(&run_command(&first, &second, "lost").unwrap()).unwrap();
        assert_eq!(event["key"], "lost");
    }
}

#[test]
fn lost_writes_are_printed_after_a_forced_recovery_of_the_former_side() {
    let [mut first, second] = start_promoted_pair();
    first.wait_until_healthy(TIMEOUT).unwrap();
    // It reaches every member, also one that was evicted during the write.
    wait_until(TIMEOUT, || first.run_admin(&["verify"])).unwrap();
    let servers = first.list_nodes(Role::Server);
    first.kill_nodes(&servers).unwrap();
    servers[1..].iter().for_each(|name| first.wipe_node(name).unwrap());
    first.restart_nodes(&servers).unwrap();
    let _agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    let events = wait_until(TIMEOUT, || {
        first.accept_data_loss(&[]).ok();
        run_command(&first, &second, "lost")
    });
    let event: Value = serde_json::from_str(&events.unwrap()).unwrap();
    assert_eq!(event["key"], "lost");
}

/// Forces the recovery of all partitions of `cluster`, whose servers are running, and requires that none serves a client.
fn assert_inactive_after_recovery(cluster: &Cluster, expected_error: &str) {
    wait_until(TIMEOUT, || {
        cluster.accept_data_loss(&[]).ok();
        let replies: Vec<_> = (cluster.list_addresses().iter())
            .flat_map(|address| {
                ["GET lost", "SET lost 2"].map(|line| PlainClient::connect(address).execute_command(line))
            })
            .collect();
        assert!(
            replies.iter().all(|reply| reply.starts_with('-')),
            "the standby has served a client: {replies:?}"
        );
        ensure!(replies.iter().any(|reply| reply.contains(expected_error)), "{replies:?}");
        Ok(())
    })
    .unwrap();
}

/// Waits until the managers know that all partitions of `cluster` are inactive.
fn wait_for_inactive_partitions(cluster: &Cluster) {
    wait_until(TIMEOUT, || {
        let status = cluster.fetch_status()?;
        ensure!(status.partitions.iter().all(|partition| partition.is_inactive), "a partition is active");
        Ok(())
    })
    .unwrap();
}

#[test]
fn standby_that_loses_all_data_serves_no_client_and_is_seeded_again() {
    let [first, mut second] = start_lagging_pair();
    wait_for_inactive_partitions(&second);
    let servers = second.list_nodes(Role::Server);
    second.kill_nodes(&servers).unwrap();
    servers.iter().for_each(|name| second.wipe_node(name).unwrap());
    second.restart_nodes(&servers).unwrap();
    assert_inactive_after_recovery(&second, "is a standby that has lost its data");

    let _agent = Process(create_command(&first, &second, "replicate").spawn().unwrap());
    wait_for_standby(&first, &second);
    second.wait_until_healthy(TIMEOUT).unwrap();
    run_command(&first, &second, "switch").unwrap();
    // Each new primary checks the recovery again, and must keep the activation that has followed it.
    second.kill_nodes(&servers).unwrap();
    second.restart_nodes(&servers).unwrap();
    second.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(common::execute_on_primary(&second.list_addresses()[0], "GET lost"), "1");
}

#[test]
fn standby_that_is_recovered_from_before_a_switchover_serves_no_client() {
    let [mut first, second] = start_lagging_pair();
    first.wait_until_healthy(TIMEOUT).unwrap();
    // It reaches every member, also one that was evicted during the write.
    wait_until(TIMEOUT, || first.run_admin(&["verify"])).unwrap();
    let servers = first.list_nodes(Role::Server);
    first.kill_nodes(&servers[..1]).unwrap();
    wait_until(TIMEOUT, || run_command(&first, &second, "switch")).unwrap();
    wait_for_inactive_partitions(&first);
    first.kill_nodes(&servers[1..]).unwrap();
    servers[1..].iter().for_each(|name| first.wipe_node(name).unwrap());
    first.restart_nodes(&servers).unwrap();
    assert_inactive_after_recovery(&first, "is served by cluster");
}

#[test]
#[should_panic(expected = "the former side has acknowledged a write")]
fn known_issue_isolated_former_side_stops_after_a_promotion() {
    let [first, _second] = start_promoted_pair();
    let reply = common::execute_on_primary(&first.list_addresses()[0], "SET later 1");
    assert!(reply != "OK", "the former side has acknowledged a write");
}
