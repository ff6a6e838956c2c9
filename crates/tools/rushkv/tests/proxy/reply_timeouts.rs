//! Outages that outlast the timeouts of libraries.

use std::io::Write;

use rushkv_resp::native::Call;

use crate::common::{ClusterSettings, Role, TIMEOUT, TestCluster, wait_until, wait_until_stopped};
use crate::mock_server::{BuildReply, start_mock_cluster};
use crate::support::Proxy;

#[test]
fn write_fails_in_an_outage_and_no_connection_passes_it() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::spawn_process(&mut cluster.create_tool_command("proxy"));
    // Each connection belongs to another thread, with its own client.
    let [mut writer, mut reader] = [(); 2].map(|()| proxy.connect());
    writer.assert_replies(&[("SET counter 0", "OK")]);
    reader.assert_replies(&[("GET counter", "0")]);
    let primary = cluster.find_node(&cluster.fetch_status().unwrap().partitions[0].primary).unwrap();
    let backups: Vec<_> =
        cluster.list_nodes(Role::Server).into_iter().filter(|name| *name != primary).collect();
    for name in &backups {
        cluster.freeze_node(name).unwrap();
        wait_until_stopped(cluster.get_node(name).pid);
    }
    writer.assert_replies(&[("INCR counter", "-UNCERTAIN")]);
    // Only the reply timeout names the fence, and only a write that waits for that was never sent.
    let error = "-TIMEDOUT the call timed out: the outcome of an earlier write in its slot is unknown";
    reader.assert_replies(&[("SET counter 100", error)]);
    reader.stream.write_all(b"GET counter\r\n").unwrap();
    backups.iter().for_each(|name| cluster.resume_node(name).unwrap());
    let first_value = reader.read_reply().unwrap();
    assert!(first_value == "0" || first_value == "1", "{first_value}");
    wait_until(TIMEOUT, || {
        anyhow::ensure!(writer.execute_command("SET {counter}:other 1") == "OK", "the outage continues");
        Ok(())
    })
    .unwrap();
    writer.assert_replies(&[("GET counter", &first_value)]);
}

#[test]
fn write_fails_at_the_reply_timeout_although_its_server_answers_other_calls() {
    let (proxy, _calls) = start_mock_cluster(|call| call.envelope.is_none().then(|| b":0\r\n".to_vec()));
    let start_time = std::time::Instant::now();
    proxy.connect().assert_replies(&[("INCR key", "-UNCERTAIN")]);
    assert!(start_time.elapsed().as_secs() < 15, "the write failed only at the call timeout");
}

#[test]
fn reply_timeout_covers_the_requests_ahead_of_a_write() {
    for (first_request, expected) in
        [("GET stalled", "-TIMEDOUT"), ("RKV.ONCE stalled 1 INCR stalled", "-UNCERTAIN")]
    {
        let (proxy, calls) = start_mock_cluster(|call| {
            call.commands.ends_with(b"counter\r\n").then(|| b"*1\r\n:1\r\n".to_vec())
        });
        let mut client = proxy.connect();
        client.stream.write_all(format!("{first_request}\r\n").as_bytes()).unwrap();
        calls.recv_timeout(TIMEOUT).unwrap();
        client.stream.write_all(b"INCR counter\r\n").unwrap();
        let reply = client.read_reply().unwrap();
        assert!(
            reply.starts_with(expected) && reply.contains("--reply-timeout"),
            "{first_request} got {reply}"
        );
    }
}

/// Sends `request_count` copies of `request` to a server that needs 100 ms for each, and returns the replies. `{}` is their index.
fn execute_slow_pipeline(library_name: Option<&str>, request: &str, request_count: usize) -> Vec<String> {
    let (proxy, _calls) = start_mock_cluster(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        Some(b"*1\r\n:1\r\n".to_vec())
    });
    let mut client = proxy.connect();
    if let Some(name) = library_name {
        client.assert_replies(&[(&format!("CLIENT SETINFO LIB-NAME {name}"), "OK")]);
    }
    let pipeline: String =
        (0..request_count).map(|index| request.replace("{}", &index.to_string())).collect();
    client.stream.write_all(pipeline.as_bytes()).unwrap();
    (0..request_count).map(|_| client.read_reply().unwrap()).collect()
}

#[test]
fn short_pipeline_of_slow_writes_fails_before_go_redis_would_repeat_it() {
    let large_request = format!("APPEND key{{}} {}\r\n", "x".repeat(40_000));
    for (library_name, request) in [(Some("go-redis(,go1.26)"), "INCR key{}\r\n"), (None, &large_request)] {
        let replies = execute_slow_pipeline(library_name, request, 60);
        assert_eq!(replies[0], "1");
        // The 45th write ends after at least 4.5 s.
        let is_error = |reply: &String| reply.starts_with("-UNCERTAIN") || reply.starts_with("-TIMEDOUT");
        assert!(replies[44..].iter().all(is_error), "{library_name:?} got {replies:?}");
    }
}

#[test]
fn slow_pipeline_of_a_library_with_a_timeout_per_reply_has_no_limit() {
    assert_eq!(execute_slow_pipeline(Some("redis-py"), "INCR key{}\r\n", 50), ["1"; 50]);
}

#[test]
fn writes_that_are_abandoned_during_a_pause_of_the_proxy_do_not_start() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &[]);
    let [mut waiting, mut abandoned, mut transaction] = [(); 3].map(|()| proxy.connect());
    abandoned.assert_replies(&[("SET counter 0", "OK")]);
    transaction.assert_replies(&[("MULTI", "OK"), ("INCR counter", "QUEUED")]);
    proxy.run_while_frozen(|| {
        for (client, request) in [(&mut abandoned, "INCR counter\r\n"), (&mut transaction, "EXEC\r\n")] {
            client.stream.write_all(request.as_bytes()).unwrap();
            client.stream.shutdown(std::net::Shutdown::Write).unwrap();
        }
        waiting.stream.write_all(b"INCR counter\r\n").unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
    });
    assert!(abandoned.read_reply().unwrap().ends_with("it was not applied"));
    assert!(transaction.read_reply().unwrap().contains("EXECABORT"));
    assert_eq!(waiting.read_reply().unwrap(), "1");
    waiting.assert_replies(&[("GET counter", "1")]);
}

#[test]
fn write_that_is_abandoned_during_a_short_pause_of_the_proxy_does_not_follow_a_later_one() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let [mut abandoned, mut later] = [(); 2].map(|()| proxy.connect());
    [&mut abandoned, &mut later].into_iter().for_each(|client| client.assert_replies(&[("SET key 0", "OK")]));
    proxy.run_while_frozen(|| {
        abandoned.stream.write_all(b"SET key old\r\n").unwrap();
        abandoned.stream.shutdown(std::net::Shutdown::Write).unwrap();
        later.stream.write_all(b"SET key new\r\n").unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
    });
    abandoned.read_reply().unwrap();
    assert_eq!(later.read_reply().unwrap(), "OK");
    later.assert_replies(&[("GET key", "new")]);
}

#[test]
fn abandoned_pipeline_that_exceeds_the_receive_window_does_not_start_after_a_pause() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let proxy = Proxy::start(&cluster, &[]);
    let mut abandoned = proxy.connect();
    abandoned.assert_replies(&[("SET key 0", "OK")]);
    proxy.run_while_frozen(|| {
        let request = format!("SET key {}\r\n", "o".repeat(1_000));
        abandoned.stream.write_all(request.repeat(300).as_bytes()).unwrap();
        abandoned.stream.shutdown(std::net::Shutdown::Write).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
    });
    let reply = abandoned.read_reply().unwrap();
    assert!(reply.ends_with("it was not applied"), "the first write got {reply}");
    proxy.connect().assert_replies(&[("GET key", "0")]);
}

#[test]
fn write_waits_for_the_started_write_of_a_client_that_has_left() {
    let (proxy, calls) =
        start_mock_cluster(|call| (!call.commands.ends_with(b"old\r\n")).then(|| b"*1\r\n+OK\r\n".to_vec()));
    let wait_for_call = |value: &[u8]| while !calls.recv().unwrap().0.ends_with(value) {};
    for (key, is_reset) in [("closed", false), ("reset", true)] {
        let (mut earlier, mut later) = (proxy.connect(), proxy.connect());
        later.assert_replies(&[("SET other 1", "OK")]);
        earlier.stream.write_all(format!("SET {key} old\r\n").as_bytes()).unwrap();
        wait_for_call(b"old\r\n");
        let linger_timeout = is_reset.then_some(std::time::Duration::ZERO);
        socket2::SockRef::from(&earlier.stream).set_linger(linger_timeout).unwrap();
        drop(earlier);
        std::thread::sleep(std::time::Duration::from_millis(500));
        later.assert_replies(&[("SET other 2", "OK")]);
        wait_for_call(b"2\r\n");
        later.stream.write_all(format!("SET {key} new\r\n").as_bytes()).unwrap();
        // The earlier write ends with its timeout, after which the proxy sends its fence.
        let (commands, _) = calls.recv().unwrap();
        assert!(!commands.ends_with(b"new\r\n"), "the later write of {key:?} has passed the earlier one");
        later.read_reply().unwrap();
    }
}

/// Closes a connection after the server has received its command that ends with `suffix`, and requires `later_request` to wait.
fn check_wait_for_closed_client(earlier_requests: &str, suffix: &[u8], later_request: &str, is_reset: bool) {
    let (proxy, calls) = start_mock_cluster(|call| match call.commands {
        commands if commands.ends_with(b"old\r\n") || commands.ends_with(b"FLUSHALL\r\n") => None,
        commands if commands.ends_with(b"VERSION\r\n") => Some(b":1\r\n".to_vec()),
        _ if call.watch_version.is_some() => Some(b"*2\r\n:1\r\n:1\r\n".to_vec()),
        _ => Some(build_timed_reply(call, 0)),
    });
    let (mut earlier, mut later) = (proxy.connect(), proxy.connect());
    later.assert_replies(&[("INCR other", "1")]);
    earlier.stream.write_all(earlier_requests.as_bytes()).unwrap();
    while !calls.recv_timeout(TIMEOUT).unwrap().0.ends_with(suffix) {}
    match is_reset {
        true => {
            socket2::SockRef::from(&earlier.stream).set_linger(Some(std::time::Duration::ZERO)).unwrap();
            drop(earlier);
        }
        false => earlier.stream.shutdown(std::net::Shutdown::Write).unwrap(),
    }
    std::thread::sleep(std::time::Duration::from_millis(500));
    later.stream.write_all(later_request.as_bytes()).unwrap();
    // The earlier write ends with its timeout, after which the proxy sends its fence.
    let mut writes =
        calls.iter().filter(|(commands, envelope)| envelope.is_some() && !commands.ends_with(suffix));
    let commands = writes.next().unwrap().0;
    assert!(commands.ends_with(b"FENCE\r\n"), "{later_request:?} has passed {earlier_requests:?}");
}

#[test]
fn write_waits_for_the_running_flush_of_a_client_that_has_left() {
    for is_reset in [false, true] {
        check_wait_for_closed_client("FLUSHALL\r\n", b"FLUSHALL\r\n", "SET key new\r\n", is_reset);
    }
}

#[test]
fn write_waits_for_the_running_watched_transaction_of_a_client_that_has_left() {
    let requests = "WATCH key\r\nMULTI\r\nSET key old\r\nEXEC\r\n";
    check_wait_for_closed_client(requests, b"old\r\n", "SET key new\r\n", false);
}

#[test]
fn flush_waits_for_the_started_write_of_a_client_that_has_left() {
    check_wait_for_closed_client("SET key old\r\n", b"old\r\n", "FLUSHALL\r\n", false);
}

#[test]
fn request_that_waits_behind_a_write_does_not_hide_the_close() {
    check_wait_for_closed_client("SET key old\r\nDBSIZE\r\n", b"old\r\n", "SET key new\r\n", false);
}

#[test]
fn write_waits_for_the_started_write_of_a_client_that_has_left_and_takes_no_output() {
    let requests = format!("{}SET key old\r\n", format!("ECHO {}\r\n", "x".repeat(50_000)).repeat(400));
    check_wait_for_closed_client(&requests, b"old\r\n", "SET key new\r\n", false);
}

#[test]
fn finished_write_of_a_client_that_has_left_delays_no_write_although_its_reply_waits() {
    let (proxy, calls) = start_mock_cluster(|call| {
        (!call.commands.ends_with(b"stalled\r\n")).then(|| build_timed_reply(call, 0))
    });
    let (mut earlier, mut later) = (proxy.connect(), proxy.connect());
    earlier.stream.write_all(b"GET stalled\r\nRKV.ONCE key id SET key old\r\n").unwrap();
    while !calls.recv_timeout(TIMEOUT).unwrap().0.ends_with(b"old\r\n") {}
    earlier.stream.shutdown(std::net::Shutdown::Write).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(200));
    later.assert_replies(&[("INCR key", "1")]);
}

#[test]
#[should_panic(expected = "a forbidden write has superseded it")]
fn known_issue_forbidden_write_supersedes_that_of_a_half_closed_client() {
    let (proxy, calls) = start_mock_cluster(|call| match call.commands {
        commands if commands.ends_with(b"stalled\r\n") => None,
        commands if commands.ends_with(b"forbidden\r\n") => {
            Some(b"-NOPERM the user is read-only\r\n".to_vec())
        }
        _ => Some(build_timed_reply(call, 0)),
    });
    let (mut earlier, mut later) = (proxy.connect(), proxy.connect());
    earlier.stream.write_all(b"INCR stalled\r\nTIME\r\nINCR key\r\n").unwrap();
    earlier.stream.shutdown(std::net::Shutdown::Write).unwrap();
    while !calls.recv_timeout(TIMEOUT).unwrap().0.ends_with(b"stalled\r\n") {}
    std::thread::sleep(std::time::Duration::from_millis(100));
    later.assert_replies(&[("SET key forbidden", "-NOPERM")]);
    let [_, _, reply] = [(); 3].map(|()| earlier.read_reply().unwrap());
    assert!(!reply.contains("ended its input"), "a forbidden write has superseded it");
}

#[test]
fn listing_behind_a_write_fails_at_the_reply_timeout() {
    static PAGE_COUNT: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
    let (proxy, _calls) = start_mock_cluster(|call| {
        if call.envelope.is_some() {
            return Some(b"*1\r\n:1\r\n".to_vec());
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
        let is_last = PAGE_COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= 60;
        Some(format!("*2\r\n$1\r\n{}\r\n*0\r\n", u8::from(!is_last)).into_bytes())
    });
    let mut client = proxy.connect();
    let replies = client.execute_pipeline(&["INCR key", "KEYS *"]);
    assert!(replies[0] == "1" && replies[1].starts_with("-TIMEDOUT"), "got {replies:?}");
    PAGE_COUNT.store(0, std::sync::atomic::Ordering::Relaxed);
    client.assert_replies(&[("INCR key", "1")]);
    client.assert_replies(&[("KEYS *", "[]")]);
}

#[test]
fn writes_of_clients_that_have_left_do_not_wait_for_each_other() {
    let (proxy, calls) =
        start_mock_cluster(|call| (!call.commands.ends_with(b"old\r\n")).then(|| b"*1\r\n+OK\r\n".to_vec()));
    let (mut earlier, mut later) = (proxy.connect(), proxy.connect());
    // Otherwise the earlier write could time out, and start its fence, on a busy machine.
    earlier.stream.write_all(b"RKV.ONCE key id SET key old\r\n").unwrap();
    while !calls.recv().unwrap().0.ends_with(b"old\r\n") {}
    drop(earlier);
    std::thread::sleep(std::time::Duration::from_millis(200));
    later.stream.write_all(b"SET key new\r\n").unwrap();
    std::thread::sleep(std::time::Duration::from_millis(50));
    later.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(later.read_reply().unwrap(), "OK");
}

#[test]
fn client_that_ends_its_input_and_reads_late_delays_no_other_write() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_in_memory(settings);
    let proxy = Proxy::start(&cluster, &[]);
    let [mut writer, mut reader] = [(); 2].map(|()| proxy.connect());
    writer.assert_replies(&[("SETRANGE {a}value 100000 x", "100001")]);
    reader.stream.write_all(&b"GET {a}value\r\nINCR {a}count\r\n".repeat(1_000)).unwrap();
    reader.stream.shutdown(std::net::Shutdown::Write).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(1_500));
    writer.assert_replies(&[("SET {a}other 1", "OK")]);
}

#[test]
fn write_that_is_sent_after_a_short_stall_is_not_superseded_by_an_earlier_one() {
    let (proxy, _calls) = start_mock_cluster(|call| Some(build_timed_reply(call, 0)));
    let (mut earlier, mut later) = (proxy.connect(), proxy.connect());
    later.assert_replies(&[("INCR other", "1")]);
    proxy.run_while_frozen(|| std::thread::sleep(std::time::Duration::from_millis(220)));
    earlier.assert_replies(&[("APPEND key first", "1")]);
    later.stream.write_all(format!("APPEND key {}\r\n", "x".repeat(20_000)).as_bytes()).unwrap();
    later.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(later.read_reply().unwrap(), "1");
}

#[test]
fn abandoned_write_does_not_start_after_a_pause_that_only_the_clock_of_a_server_shows() {
    // The pongs of the server show the time 1 ms.
    let build_replies: [(BuildReply, _); 2] = [
        (|call| Some(build_timed_reply(call, 0)), "1"),
        (|call| Some(build_timed_reply(call, 3_600)), "it was not applied"),
    ];
    for (build_reply, expected) in build_replies {
        let (proxy, _calls) = start_mock_cluster(build_reply);
        let mut client = proxy.connect();
        client.assert_replies(&[("INCR counter", "1")]);
        proxy.run_while_frozen(|| {
            client.stream.write_all(b"INCR counter\r\n").unwrap();
            client.stream.shutdown(std::net::Shutdown::Write).unwrap();
        });
        let reply = client.read_reply().unwrap();
        assert!(reply.ends_with(expected), "got {reply}; expected {expected}");
    }
}

/// Answers `TIME` with `time_seconds`, and a batch of one command with 1.
fn build_timed_reply(call: &Call<'_>, time_seconds: u16) -> Vec<u8> {
    let seconds = time_seconds.to_string();
    match call.commands.ends_with(b"TIME\r\n") {
        true => format!("*2\r\n${}\r\n{seconds}\r\n$1\r\n0\r\n", seconds.len()).into_bytes(),
        false => b"*1\r\n:1\r\n".to_vec(),
    }
}
