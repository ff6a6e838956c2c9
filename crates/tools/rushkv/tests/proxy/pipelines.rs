//! The order of pipelined commands.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::Shutdown;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use crate::common::{ClusterSettings, PlainClient, TIMEOUT, TestCluster, wait_until};
use crate::mock_server::start_mock_cluster;
use crate::support::Proxy;

#[test]
fn pipelined_writes_apply_once_and_in_order_through_failovers() {
    let mut cluster = TestCluster::start(5);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    let (key_count, increment_count) = (64, 10);
    let pipeline: String =
        (0..key_count * increment_count).map(|index| format!("INCR n{}\r\n", index % key_count)).collect();
    for round in 0..6 {
        // Each fault begins while the pipeline is executing, and lasts until all of its replies are read.
        client.stream.write_all(pipeline.as_bytes()).unwrap();
        match round {
            1 => cluster.freeze_node("server-1").unwrap(),
            2 => cluster.resume_node("server-1").unwrap(),
            4 => cluster.kill_nodes(&["server-2"]).unwrap(),
            _ => {}
        }
        for expected_count in round * increment_count + 1..=(round + 1) * increment_count {
            (0..key_count).for_each(|_| assert_eq!(client.read_reply(), Some(expected_count.to_string())));
        }
        if round == 3 {
            cluster.wait_until_healthy(TIMEOUT).unwrap();
        }
    }
}

#[test]
fn blocked_client_gets_its_item_before_the_next_command_of_a_pipeline() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let partition = rushkv_types::get_partition(rushkv_types::compute_slot(b"queue"), 32).to_index();
    let primary = cluster.wait_until_healthy(TIMEOUT).unwrap().partitions[partition].primary.clone();
    let (proxy, mut worker) = (Proxy::start(&cluster, &[]), PlainClient::connect(&primary));
    worker.stream.write_all(b"BLPOP queue 0\r\n").unwrap();
    let require_blocked_client = || {
        anyhow::ensure!(PlainClient::connect(&primary).execute_command("INFO").contains("blocked_clients:1"));
        Ok(())
    };
    wait_until(TIMEOUT, require_blocked_client).unwrap();
    let replies =
        proxy.connect().execute_pipeline(&["RPUSH queue first", "RPUSH queue second", "LPOP queue"]);
    assert_eq!(replies, ["1", "1", "second"]);
    assert!(worker.read_reply().unwrap().contains("first"));
}

#[test]
fn new_proxy_asks_for_the_source_of_a_script_without_keys() {
    let cluster = TestCluster::start(3);
    let (source, mut client) = (r#""return redis.call('INCR', ARGV[1])""#, None);
    let proxies = [(); 2].map(|()| Proxy::start(&cluster, &[]));
    let digest = client.insert(proxies[0].connect()).execute_command(&format!("SCRIPT LOAD {source}"));
    // The key `3560` has slot 0, to which a script goes if its slot is unknown.
    client.unwrap().assert_replies(&[(&format!("EVALSHA {digest} 0 3560"), "1")]);
    proxies[1].connect().assert_replies(&[(&format!("EVALSHA {digest} 0 key"), "-NOSCRIPT")]);
}

#[test]
fn pipeline_on_one_slot_keeps_its_order_while_the_primary_fails() {
    let mut cluster = TestCluster::start(5);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    let partition = rushkv_types::get_partition(rushkv_types::compute_slot(b"n"), 32).to_index();
    let (pipeline, repetition_count) = ("GET n\r\nINCR n\r\nMULTI\r\nINCR n\r\nGET n\r\nEXEC\r\n", 20_000);
    client.assert_replies(&[("SET n 0", "OK")]);
    let mut count = 0;
    for is_frozen in [true, false] {
        let status = cluster.wait_until_healthy(TIMEOUT).unwrap();
        let primary = cluster.find_node(&status.partitions[partition].primary).unwrap();
        client.stream.write_all(pipeline.repeat(repetition_count).as_bytes()).unwrap();
        let mut writer = client.stream.try_clone().unwrap();
        // The second half is sent while the primary fails.
        let sender =
            std::thread::spawn(move || writer.write_all(pipeline.repeat(repetition_count).as_bytes()));
        match is_frozen {
            true => cluster.freeze_node(&primary).unwrap(),
            false => cluster.kill_nodes(&[&primary]).unwrap(),
        }
        for _ in 0..2 * repetition_count {
            let replies = [(); 6].map(|()| client.read_reply().unwrap()).join(" ");
            assert_eq!(replies, format!("{count} {} OK QUEUED QUEUED [{1} {1}]", count + 1, count + 2));
            count += 2;
        }
        sender.join().unwrap().unwrap();
        if is_frozen {
            cluster.resume_node(&primary).unwrap();
        }
    }
}

#[test]
fn pipeline_on_one_slot_shares_log_entries_but_no_reported_version() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.execute_pipeline(&["INCR n"; 1000]);
    let version: u64 = client.execute_command("RKV.VERSION n").parse().unwrap();
    assert!(version < 500, "1000 pipelined writes took {version} log entries");
    let replies = client.execute_pipeline(&["INCR n", "RKV.VERSION n", "INCR n"]);
    client.assert_replies(&[(&format!("RKV.IFVERSION n {} DEL n", replies[1]), "-CONFLICT")]);
}

#[test]
fn replies_that_exceed_their_reservation_arrive_in_order() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut commands = Vec::new();
    for size in [10, 3_000_000, 20, 40_000, 500_000] {
        commands.extend([
            format!("SETRANGE k {} x", size - 1),
            "GET k".into(),
            "GETDEL k".into(),
            "GET k".into(),
        ]);
    }
    for replies in proxy.connect().execute_pipeline(&commands).chunks(4) {
        let size: usize = replies[0].parse().unwrap();
        assert_eq!((replies[1].len(), replies[2].len(), &*replies[3]), (size, size, "nil"));
    }
}

#[test]
fn half_closed_connection_loses_no_command_or_reply() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let (mut client, increment_count) = (proxy.connect(), 20_000);
    write!(client.stream, "{}DBSIZE\r\nGET n\r\nINCR", "INCR n\r\n".repeat(increment_count)).unwrap();
    client.stream.shutdown(Shutdown::Write).unwrap();
    for expected in (1..=increment_count).chain([1, increment_count]) {
        assert_eq!(client.read_reply(), Some(expected.to_string()));
    }
    assert_eq!(client.read_reply(), None);
}

#[test]
fn watch_ignores_a_deletion_earlier_in_its_pipeline() {
    let cluster =
        TestCluster::start_without_failover(ClusterSettings { server_count: 3, ..Default::default() });
    let proxy = Proxy::start(&cluster, &[]);
    let commands = [
        "SET {u}:lock 1",
        "WATCH {u}:other",
        "DEL {u}:lock",
        "WATCH {u}:lock",
        "MULTI",
        "INCR {u}:lock",
        "EXEC",
    ];
    assert_eq!(proxy.connect().execute_pipeline(&commands), ["OK", "OK", "1", "OK", "OK", "QUEUED", "[1]"]);
}

/// Waits until `line_count` errors have arrived at least in part, and leaves them unread.
fn wait_for_unread_lines(client: &PlainClient, line_count: usize) {
    wait_until(TIMEOUT, || {
        let mut buffer = [0; 1 << 16];
        let size = client.stream.peek(&mut buffer)?;
        let lines = buffer[..size].split(|&byte| byte == b'\n');
        let actual_count = lines.filter(|line| line.starts_with(b"-")).count();
        anyhow::ensure!(
            actual_count == line_count,
            "{actual_count} lines have arrived, expected {line_count}"
        );
        Ok(())
    })
    .unwrap();
}

/// Returns a client whose first write has failed after the call timeout, with the error unread. `later_requests` follow that write.
/// Later writes would succeed.
fn start_failed_pipeline(later_requests: &str) -> (Proxy, PlainClient) {
    let (proxy, calls) = start_mock_cluster(|call| {
        (!call.commands.ends_with(b"first\r\n")).then(|| b"*1\r\n+OK\r\n".to_vec())
    });
    std::thread::spawn(move || calls.into_iter().for_each(drop));
    let mut client = proxy.connect();
    client.stream.write_all(format!("SET a first\r\n{later_requests}").as_bytes()).unwrap();
    client.stream.peek(&mut [0]).unwrap();
    (proxy, client)
}

#[test]
fn bursts_behind_a_failed_write_fail_until_the_client_has_read_the_errors() {
    let ((_proxy, mut client), burst_count, burst_length) = (start_failed_pipeline(""), 4, 20);
    for index in 1..=burst_count {
        // The gap exceeds the delay of an acknowledgement.
        std::thread::sleep(Duration::from_millis(250));
        client.stream.write_all("SET a later\r\n".repeat(burst_length).as_bytes()).unwrap();
        wait_for_unread_lines(&client, 1 + index * burst_length);
    }
    assert!(client.read_reply().unwrap().starts_with("-UNCERTAIN"));
    for index in 0..burst_count * burst_length {
        let reply = client.read_reply().unwrap();
        assert!(reply.starts_with("-TIMEDOUT an earlier command"), "write {index} got {reply}");
    }
    client.assert_replies(&[("SET a new", "OK")]);
}

#[test]
fn write_fails_behind_an_unread_error_that_has_preceded_the_result_of_an_earlier_batch() {
    static SECOND_ATTEMPT_COUNT: AtomicUsize = AtomicUsize::new(0);
    static IS_FIRST_RELEASED: AtomicBool = AtomicBool::new(false);
    let (proxy, calls) = start_mock_cluster(|call| {
        let reply: &[u8] = match call.commands {
            commands if commands.ends_with(b"first\r\n") && !IS_FIRST_RELEASED.load(SeqCst) => {
                b"-TRYAGAIN later\r\n"
            }
            // A refusal after an uncertain attempt fails the call.
            commands if commands.ends_with(b"second\r\n") => {
                match SECOND_ATTEMPT_COUNT.fetch_add(1, SeqCst) {
                    0 => b"-UNCERTAIN unknown\r\n",
                    _ => b"-ERR refused\r\n",
                }
            }
            _ => b"*1\r\n+OK\r\n",
        };
        Some(reply.to_vec())
    });
    let mut client = proxy.connect();
    client.assert_replies(&[("SET a initial", "OK")]);
    for (request, awaited_suffix) in [("SET a first\r\n", "first\r\n"), ("SET a second\r\n", "FENCE\r\n")] {
        client.stream.write_all(request.as_bytes()).unwrap();
        while !calls.recv_timeout(TIMEOUT).unwrap().0.ends_with(awaited_suffix.as_bytes()) {}
    }
    std::thread::sleep(Duration::from_millis(50));
    IS_FIRST_RELEASED.store(true, SeqCst);
    client.stream.peek(&mut [0]).unwrap();
    client.stream.write_all(b"SET a later\r\n").unwrap();
    let replies = [(); 3].map(|()| client.read_reply().unwrap());
    assert!(replies[2].starts_with("-TIMEDOUT an earlier command"), "got {replies:?}");
}

/// Sends a write behind an unread error and `request`, and reads the available replies before the proxy can read that write.
fn check_write_behind_unread_error(request: &str) {
    let (proxy, mut client) = start_failed_pipeline(request);
    // The proxy meanwhile starts `request`.
    std::thread::sleep(Duration::from_millis(50));
    let mut replies = Vec::new();
    proxy.run_while_frozen(|| {
        client.stream.write_all(b"SET a later\r\n").unwrap();
        let mut buffer = vec![0; 1 << 20];
        let size = client.stream.read(&mut buffer).unwrap();
        replies.extend_from_slice(&buffer[..size]);
    });
    let lines = BufReader::new(replies.chain(&client.stream)).lines().map(Result::unwrap);
    let mut lines = lines.filter(|line| !line.starts_with(['$', '*']));
    assert!(lines.next().unwrap().starts_with("-UNCERTAIN"));
    let reply = lines.nth(request.lines().count()).unwrap();
    assert!(reply.starts_with("-TIMEDOUT an earlier"), "the write behind the failed one got {reply}");
    client.assert_replies(&[("SET a new", "OK")]);
}

#[test]
fn last_burst_fails_if_the_client_reads_before_the_proxy_reads_the_burst() {
    check_write_behind_unread_error("");
}

#[test]
fn write_fails_behind_an_unread_error_whatever_lies_between_them() {
    let large_replies = format!("ECHO {}\r\n", "x".repeat(1_000)).repeat(100);
    std::thread::scope(|scope| {
        for request in ["SCAN 0\r\n", "DBSIZE\r\n", "WATCH b\r\n", "BLPOP b 1\r\n", &large_replies] {
            scope.spawn(|| check_write_behind_unread_error(request));
        }
    });
}

#[test]
fn transaction_counts_the_source_of_a_repeated_script_once() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    let [increment, decrement] = ["INCR", "DECR"].map(|name| {
        let source = format!("return redis.call('{name}', KEYS[1]) -- {}", "x".repeat(20_000));
        format!("EVALSHA {} 1 n", client.execute_command(&format!("SCRIPT LOAD \"{source}\"")))
    });
    let commands = [&["MULTI"][..], &[&*increment; 2000], &[&*decrement; 2], &[&increment, "EXEC", "GET n"]];
    assert_eq!(client.execute_pipeline(&commands.concat()).last().unwrap(), "1999");
}
