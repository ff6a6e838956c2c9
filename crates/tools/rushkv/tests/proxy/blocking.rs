//! Blocking pops and scripts through the proxy, also across failovers.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;

use crate::common::{
    ClusterSettings, PlainClient, Role, TIMEOUT, TestCluster, wait_until, wait_until_stopped,
};
use crate::mock_server::start_mock_cluster;
use crate::support::Proxy;

const INPUT_ENDED_ERROR: &str =
    "-ERR the client ended its input while the command waited; it was not applied";

pub fn create_settings() -> ClusterSettings {
    ClusterSettings { server_count: 4, partition_count: 1, ..ClusterSettings::default() }
}

fn start_cluster() -> TestCluster {
    TestCluster::start_without_failover(create_settings())
}

pub fn find_primary(cluster: &TestCluster) -> String {
    cluster.fetch_status().unwrap().partitions[0].primary.clone()
}

/// Sends `command` on a new connection, and waits until the primary has `parked_count` parked requests.
pub fn block_client(cluster: &TestCluster, proxy: &Proxy, command: &str, parked_count: usize) -> PlainClient {
    let mut client = proxy.connect();
    write!(client.stream, "{command}\r\n").unwrap();
    wait_until(TIMEOUT, || {
        let info = PlainClient::connect(&find_primary(cluster)).execute_command("INFO");
        ensure!(info.contains(&format!("parked_requests:{parked_count}\r")), "{command} is not parked");
        Ok(())
    })
    .unwrap();
    client
}

#[test]
fn client_that_leaves_while_blocked_takes_no_item() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut closed = block_client(&cluster, &proxy, "BLPOP {q}jobs 0", 1);
    let mut client = proxy.connect();
    assert!(client.execute_command("INFO clients").contains("blocked_clients:1\r"));
    closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!([closed.read_reply(), closed.read_reply()], [Some(INPUT_ENDED_ERROR.into()), None]);
    assert!(client.execute_command("INFO clients").contains("blocked_clients:0\r"));
    client.assert_replies(&[
        ("RPUSH {q}jobs a b", "2"),
        ("BLMOVE {q}other {q}jobs LEFT LEFT 0.1", "nil"),
        ("BLPOP {q}other {q}jobs 0", "[{q}jobs a]"),
        ("BZPOPMIN {q}jobs 0", "-WRONGTYPE"),
        ("BLPOP {q}jobs -1", "-ERR timeout is negative"),
        ("RKV.ONCE {q}jobs id BLPOP {q}jobs 0", "-ERR the proxy cannot block"),
        ("LRANGE {q}jobs 0 -1", "[b]"),
    ]);
}

#[test]
fn commands_behind_the_wait_of_a_client_that_leaves_take_no_item() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    client.assert_replies(&[("RPUSH {q}other a", "1")]);
    // The pings exceed one read, so the end of the input arrives only if the proxy reads ahead.
    let pipeline =
        "BLPOP {q}jobs 0\r\nBLPOP {q}other 0\r\nLPOP {q}other\r\n".to_owned() + &"PING\r\n".repeat(50_000);
    let mut closed = block_client(&cluster, &proxy, &pipeline, 1);
    closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    let replies: Vec<_> = std::iter::from_fn(|| closed.read_reply()).collect();
    assert_eq!((replies.len(), &*replies[0], &*replies[3]), (50_003, INPUT_ENDED_ERROR, "PONG"));
    assert!(replies[1..3].iter().all(|reply| reply.starts_with("-ERR the client ended its input")));
    client.assert_replies(&[("LRANGE {q}other 0 -1", "[a]")]);
}

#[test]
fn pop_that_waits_for_the_cluster_is_not_sent_after_its_client_has_left() {
    let mut cluster = TestCluster::start_with_settings(create_settings());
    Proxy::start(&cluster, &[]).connect().assert_replies(&[("RPUSH jobs a", "1")]);
    let servers = cluster.list_nodes(Role::Server);
    cluster.kill_nodes(&servers).unwrap();
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let mut closed = proxy.connect();
    closed.stream.write_all(b"BLPOP jobs 0\r\n").unwrap();
    closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert!(closed.read_reply().unwrap().starts_with("-ERR the client ended its input"));
    cluster.restart_nodes(&servers).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    proxy.connect().assert_replies(&[("RPUSH jobs b", "2")]);
}

#[test]
fn first_wait_finds_the_cluster_after_the_configured_server_has_left() {
    let mut cluster = TestCluster::start_with_settings(create_settings());
    let primary = find_primary(&cluster);
    let seed = cluster.list_addresses().into_iter().find(|address| *address != primary).unwrap();
    let proxy = Proxy::start_at(&seed);
    let mut producer = proxy.connect();
    // Each connection belongs to another thread, with its own client.
    [&mut producer, &mut proxy.connect()]
        .into_iter()
        .for_each(|client| client.assert_replies(&[("LLEN jobs", "0")]));
    let name = cluster.find_node(&seed).unwrap();
    cluster.kill_nodes(&[name]).unwrap();
    producer.assert_replies(&[("SET other 1", "OK")]);
    let mut consumer = block_client(&cluster, &proxy, "BLPOP jobs 0", 1);
    producer.assert_replies(&[("RPUSH jobs a", "1")]);
    assert_eq!(consumer.read_reply().unwrap(), "[jobs a]");
}

#[test]
fn wait_without_a_reply_ends_at_the_timeout_with_a_test_of_the_keys() {
    static POP_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (proxy, _calls) = start_mock_cluster(|call| {
        let reply: &[u8] = match (call.is_transaction, call.envelope) {
            (false, _) => return None,
            (true, None) => b"*1\r\n$4\r\njobs\r\n",
            (true, Some(_)) if POP_COUNT.fetch_add(1, Ordering::Relaxed) == 0 => b"*1\r\n*-1\r\n",
            (true, Some(_)) => b"*1\r\n*2\r\n$4\r\njobs\r\n$1\r\na\r\n",
        };
        Some(reply.to_vec())
    });
    proxy.connect().assert_replies(&[("BLPOP jobs 0.5", "[jobs a]")]);
}

#[test]
fn attempt_whose_reply_arrives_after_the_timeout_is_repeated() {
    static POP_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (proxy, _calls) = start_mock_cluster(|_| {
        let has_item = POP_COUNT.fetch_add(1, Ordering::Relaxed) == 1;
        std::thread::sleep(Duration::from_millis(if has_item { 0 } else { 100 }));
        let reply: &[u8] = if has_item { b"*1\r\n*2\r\n$4\r\njobs\r\n$1\r\na\r\n" } else { b"*1\r\n*-1\r\n" };
        Some(reply.to_vec())
    });
    let mut client = proxy.connect();
    client.assert_replies(&[("BLPOP jobs 0.05", "[jobs a]")]);
    client.assert_replies(&[("BLPOP jobs 0.05", "nil")]);
}

#[test]
fn consumers_get_each_item_of_a_script_once_while_primaries_die_and_freeze() {
    const CONSUMER_COUNT: usize = 4;
    const ITEMS_PER_PHASE: usize = 300;
    let mut cluster = TestCluster::start_with_settings(create_settings());
    let proxy = Proxy::start(&cluster, &[]);
    let consume_items = |mut client: PlainClient| {
        std::iter::repeat_with(|| client.execute_command("BLPOP {q}jobs 0"))
            .take_while(|reply| reply != "[{q}jobs end]")
            .collect::<Vec<_>>()
    };
    let consumers: Vec<_> = (0..CONSUMER_COUNT)
        .map(|_| proxy.connect())
        .map(|client| std::thread::spawn(move || consume_items(client)))
        .collect();
    let source = r#""local id = redis.call('INCR', KEYS[1]) redis.call('RPUSH', '{q}jobs', id) return id""#;
    let command =
        format!("EVALSHA {} 1 {{q}}id", proxy.connect().execute_command(&format!("SCRIPT LOAD {source}")));
    let mut producer = proxy.connect();
    let mut ids = 1..;
    let mut produce_items = |inject_fault: &mut dyn FnMut()| {
        producer.stream.write_all(format!("{command}\r\n").repeat(ITEMS_PER_PHASE).as_bytes()).unwrap();
        for (index, id) in (0..ITEMS_PER_PHASE).zip(&mut ids) {
            assert_eq!(producer.read_reply().unwrap(), id.to_string());
            if index == 0 {
                inject_fault();
            }
        }
    };
    let name = cluster.find_node(&find_primary(&cluster)).unwrap();
    produce_items(&mut || cluster.freeze_node(&name).unwrap());
    produce_items(&mut || {});
    cluster.resume_node(&name).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    let name = cluster.find_node(&find_primary(&cluster)).unwrap();
    produce_items(&mut || cluster.kill_nodes(std::slice::from_ref(&name)).unwrap());
    produce_items(&mut || {});

    producer.execute_command(&format!("RPUSH {{q}}jobs{}", " end".repeat(CONSUMER_COUNT)));
    let items: Vec<_> = consumers.into_iter().flat_map(|consumer| consumer.join().unwrap()).collect();
    let expected: BTreeSet<_> = (1..=4 * ITEMS_PER_PHASE).map(|id| format!("[{{q}}jobs {id}]")).collect();
    assert_eq!((items.len(), BTreeSet::from_iter(items)), (expected.len(), expected));
    producer.assert_replies(&[
        (r#"EVAL "return ARGV[1]" 0 text"#, "text"),
        ("EVALSHA unknown 1 key", "-NOSCRIPT"),
    ]);
}

#[test]
fn item_is_returned_if_its_reply_is_unwritten_at_a_reset() {
    let (proxy, calls) = start_mock_cluster(|call| {
        Some(if call.is_transaction {
            b"*1\r\n*2\r\n$4\r\njobs\r\n$1\r\na\r\n".to_vec()
        } else {
            b":1\r\n".to_vec()
        })
    });
    let mut client = proxy.connect();
    // The replies exceed the socket buffers. The last command shows that the pop has its reply.
    let echoes = format!("ECHO {}\r\n", "x".repeat(50_000)).repeat(600);
    client.stream.write_all(format!("{echoes}BLPOP jobs 0\r\nGET last\r\n").as_bytes()).unwrap();
    let wait_for_call = |suffix: &[u8]| while !calls.recv_timeout(TIMEOUT).unwrap().0.ends_with(suffix) {};
    wait_for_call(b"last\r\n");
    drop(client);
    wait_for_call(b"LPUSH\r\n$4\r\njobs\r\n$1\r\na\r\n");
}

/// Sends requests until the proxy applies backpressure. Returns their number, and the unsent rest of the last one.
fn fill_connection(client: &mut PlainClient) -> (usize, Vec<u8>) {
    let (request, mut sent_bytes) = (format!("SET text {}\r\n", "x".repeat(50_000)).into_bytes(), 0);
    client.stream.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
    loop {
        let rest = &request[sent_bytes % request.len()..];
        match client.stream.write(rest) {
            Ok(size) => sent_bytes += size,
            Err(error) => {
                assert_eq!(error.kind(), ErrorKind::WouldBlock, "the proxy has closed a connection");
                client.stream.set_write_timeout(Some(TIMEOUT)).unwrap();
                return (sent_bytes / request.len() + 1, rest.to_vec());
            }
        }
    }
}

#[test]
fn pipelines_behind_blocked_commands_get_backpressure() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &["--threads", "1", "--thread-memory", "192MiB"]);
    let start_pipeline = |index| {
        let mut client = proxy.connect();
        write!(client.stream, "BLPOP jobs{index} 0\r\n").unwrap();
        (fill_connection(&mut client), client)
    };
    let pipelines: Vec<_> = (0..10).map(start_pipeline).collect();
    for (index, ((request_count, rest), mut client)) in pipelines.into_iter().enumerate() {
        proxy.connect().assert_replies(&[(&format!("RPUSH jobs{index} a"), "1")]);
        client.stream.write_all(&rest).unwrap();
        assert_eq!(client.read_reply(), Some(format!("[jobs{index} a]")));
        (0..request_count).for_each(|_| assert_eq!(client.read_reply().unwrap(), "OK"));
    }
}

#[test]
fn pipeline_of_100_mb_behind_a_blocked_command_is_executed() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = block_client(&cluster, &proxy, "BLPOP jobs 0", 1);
    let (request_count, rest) = fill_connection(&mut client);
    let pipeline = format!("SET text {}\r\n", "x".repeat(50_000)).repeat(2000);
    proxy.connect().assert_replies(&[("RPUSH jobs a", "1")]);
    [&rest, pipeline.as_bytes()].into_iter().for_each(|bytes| client.stream.write_all(bytes).unwrap());
    assert_eq!(client.read_reply().unwrap(), "[jobs a]");
    (0..request_count + 2000).for_each(|_| assert_eq!(client.read_reply().unwrap(), "OK"));
}

#[test]
fn client_that_ends_its_input_under_backpressure_takes_no_item() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut closed = block_client(&cluster, &proxy, "BLPOP jobs 0", 1);
    fill_connection(&mut closed);
    closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    proxy.connect().assert_replies(&[("RPUSH jobs a", "1")]);
    assert_eq!(closed.read_reply().unwrap(), INPUT_ENDED_ERROR);
    proxy.connect().assert_replies(&[("LLEN jobs", "1")]);
}

/// Starts a cluster whose primary keeps its role during a freeze.
pub fn start_cluster_without_failover(late_write_timeout_ms: u32) -> TestCluster {
    TestCluster::start_without_failover(create_late_write_settings(late_write_timeout_ms))
}

pub fn create_late_write_settings(late_write_timeout_ms: u32) -> ClusterSettings {
    let extra_arguments = vec![format!("--server-option=late-write-timeout={late_write_timeout_ms}")];
    ClusterSettings { server_count: 3, partition_count: 1, extra_arguments, ..ClusterSettings::default() }
}

#[test]
fn pop_that_a_frozen_server_holds_takes_no_item_after_its_client_has_left() {
    let cluster = start_cluster_without_failover(300);
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let mut closed = proxy.connect();
    // The first pop opens the connection on which the second one reaches the frozen server.
    closed.assert_replies(&[("RPUSH jobs a a", "2"), ("BLPOP jobs 0", "[jobs a]")]);
    let name = cluster.find_node(&find_primary(&cluster)).unwrap();
    cluster.freeze_node(&name).unwrap();
    wait_until_stopped(cluster.get_node(&name).pid);
    closed.stream.write_all(b"BLPOP jobs 0\r\n").unwrap();
    closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    // After 1 s the proxy would close its connection to the server.
    std::thread::sleep(Duration::from_millis(600));
    cluster.resume_node(&name).unwrap();
    assert!(closed.read_reply().unwrap().starts_with('-'));
    proxy.connect().assert_replies(&[("RPUSH jobs b", "2"), ("BLPOP jobs 0", "[jobs a]")]);
}

#[test]
fn pops_take_no_items_if_their_clients_leave_during_a_short_freeze() {
    let cluster = start_cluster_without_failover(60_000);
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let name = cluster.find_node(&find_primary(&cluster)).unwrap();
    // With the long key, the pops exceed one read of the server.
    for (key, client_count) in [("jobs".to_owned(), 1), ("j".repeat(1000), 50)] {
        let (push, pop) = (format!("RPUSH {key} a"), format!("BLPOP {key} 0"));
        let mut producer = proxy.connect();
        producer.assert_replies(&[(&push, "1"), (&push, "2"), (&pop, &format!("[{key} a]"))]);
        cluster.freeze_node(&name).unwrap();
        wait_until_stopped(cluster.get_node(&name).pid);
        let mut clients: Vec<_> = (0..client_count).map(|_| proxy.connect()).collect();
        for client in &mut clients {
            client.stream.write_all(format!("{pop}\r\n").as_bytes()).unwrap();
        }
        std::thread::sleep(Duration::from_millis(100));
        drop(clients);
        std::thread::sleep(Duration::from_millis(200));
        // Each round trip gives the proxy a turn in which to notice the closes.
        producer.assert_replies(&[("PING", "PONG"); 10]);
        cluster.resume_node(&name).unwrap();
        // This pop follows the abandoned ones on their connection.
        producer.assert_replies(&[("BLPOP other 0.01", "nil"), (&push, "2")]);
    }
}

#[test]
fn pop_of_a_local_client_that_has_closed_takes_no_item() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let mut closed = proxy.connect();
    closed.assert_replies(&[("RPUSH jobs a b", "2"), ("BLPOP jobs 0", "[jobs a]")]);
    proxy.run_while_frozen(|| {
        closed.stream.write_all(b"BLPOP jobs 0\r\n").unwrap();
        drop(closed);
        // A process that another test is spawning holds a copy of the socket until its `exec`.
        std::thread::sleep(Duration::from_millis(500));
    });
    proxy.connect().assert_replies(&[("BLPOP other 0.2", "nil"), ("RPUSH jobs c", "2")]);
}

#[test]
fn pop_does_not_start_after_the_end_of_the_input() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let mut closed = proxy.connect();
    closed.assert_replies(&[("RPUSH jobs a b", "2"), ("BLPOP jobs 0", "[jobs a]")]);
    proxy.run_while_frozen(|| {
        closed.stream.write_all(b"BLPOP jobs 0\r\n").unwrap();
        // The proxy receives the same segments from a remote socket that is closed.
        closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
    });
    assert!(closed.read_reply().unwrap().starts_with('-'));
    proxy.connect().assert_replies(&[("LRANGE jobs 0 -1", "[b]")]);
}

#[test]
fn items_are_returned_if_their_clients_leave_during_the_commit() {
    let cluster = start_cluster_without_failover(60_000);
    let (proxy, primary) = (Proxy::start(&cluster, &["--threads", "1"]), find_primary(&cluster));
    let primary_name = cluster.find_node(&primary).unwrap();
    let backup = cluster.list_nodes(Role::Server).into_iter().find(|name| *name != primary_name).unwrap();
    let (mut observer, mut server) = (proxy.connect(), PlainClient::connect(&primary));
    for (write, pop, read, expected) in [
        ("RPUSH list a b c", "BLMPOP 0 1 list RIGHT COUNT 2", "LRANGE list 0 -1", "[a b c]"),
        ("ZADD set 1.5 a", "BZPOPMIN set 0", "ZRANGE set 0 -1 WITHSCORES", "[a 1.5]"),
    ] {
        let mut closed = proxy.connect();
        // The first pop opens the connection, and the write lets the primary log the second one at once.
        closed.assert_replies(&[("BLPOP other 0.001", "nil")]);
        closed.execute_command(write);
        cluster.freeze_node(&backup).unwrap();
        wait_until_stopped(cluster.get_node(&backup).pid);
        write!(closed.stream, "{pop}\r\n").unwrap();
        wait_until(TIMEOUT, || {
            ensure!(server.execute_command("RKV.PARTITION 0 STALL") != "0", "the pop has not arrived");
            Ok(())
        })
        .unwrap();
        closed.stream.shutdown(std::net::Shutdown::Write).unwrap();
        cluster.resume_node(&backup).unwrap();
        assert!(closed.read_reply().unwrap().starts_with('-'));
        observer.assert_replies(&[(read, expected)]);
    }
}

const WOKEN_CLIENT_COUNT: usize = 20;

/// Blocks clients with `commands`, sends 30 MB behind each, and wakes all at once. `check_replies` reads the replies to `commands`.
fn wake_full_pipelines(commands: &str, check_replies: impl Fn(&Proxy, &mut PlainClient) + Sync) {
    wake_pipelines(WOKEN_CLIENT_COUNT, 600, commands, check_replies);
}

/// The same with `client_count` clients, and `echo_count` requests of 50 kB behind each.
fn wake_pipelines(
    client_count: usize,
    echo_count: usize,
    commands: &str,
    check_replies: impl Fn(&Proxy, &mut PlainClient) + Sync,
) {
    let text = "x".repeat(50_000);
    let pipeline = &format!("ECHO {text}\r\n").repeat(echo_count);
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &["--threads", "1", "--thread-memory", "192MiB"]);
    let mut clients: Vec<_> =
        (1..=client_count).map(|count| block_client(&cluster, &proxy, commands, count)).collect();
    std::thread::scope(|scope| {
        for client in &mut clients {
            let mut stream = client.stream.try_clone().unwrap();
            stream.set_write_timeout(Some(TIMEOUT)).unwrap();
            scope
                .spawn(move || stream.write_all(pipeline.as_bytes()).expect("a woken connection was closed"));
            scope.spawn(|| {
                check_replies(&proxy, client);
                (0..echo_count).for_each(|_| assert_eq!(client.read_reply().unwrap().len(), text.len()));
            });
        }
        std::thread::sleep(Duration::from_millis(500));
        proxy.connect().execute_command(&format!("RPUSH jobs{}", " a".repeat(client_count)));
    });
    proxy.assert_peak_memory_below(400 << 20);
}

#[test]
fn full_pipelines_that_wake_together_get_their_items() {
    wake_full_pipelines("BLPOP jobs 0", |_, client| assert_eq!(client.read_reply().unwrap(), "[jobs a]"));
}

/// The proxy reads their input one after another, for at least 300 ms each.
#[test]
fn woken_pops_wait_for_memory_as_long_as_others_advance() {
    wake_pipelines(70, 100, "BLPOP jobs 0", |_, client| assert_eq!(client.read_reply().unwrap(), "[jobs a]"));
}

#[test]
fn full_pipelines_that_wake_together_and_block_again_stay_open() {
    let [reply_count, refusal_count] = [0, 0].map(AtomicUsize::new);
    // The second command keeps the input in the proxy, so its memory suffices only for some of the first ones.
    wake_full_pipelines("BLPOP jobs 0\r\nRKV.AWAIT other 0", |proxy, client| {
        let reply = client.read_reply().expect("a woken connection was closed");
        assert!(reply == "[jobs a]" || reply.starts_with("-TIMEDOUT --memory"), "{reply}");
        refusal_count.fetch_add(usize::from(reply != "[jobs a]"), Ordering::SeqCst);
        if reply_count.fetch_add(1, Ordering::SeqCst) + 1 == WOKEN_CLIENT_COUNT {
            let expected_length = refusal_count.load(Ordering::SeqCst).to_string();
            proxy.connect().assert_replies(&[("LLEN jobs", &expected_length), ("RPUSH other a", "1")]);
        }
        assert_eq!(client.read_reply().unwrap(), "other");
    });
}

/// Returns an `EVAL` in the slot of `jobs` that has lasted for `min_duration`. A fixed amount of work would be too short on a fast
/// machine, or exceed the call timeout on a busy one.
fn calibrate_script(client: &mut PlainClient, min_duration: Duration) -> String {
    let source = "local list = {} for index = 1, 1000 do list[index] = index end \
                  for index = 1, ARGV[1] + 0 do list[1000] = table.remove(list, 1) end";
    let iteration_counts = std::iter::successors(Some(5_000), |count| Some(count * 3 / 2));
    let mut requests = iteration_counts.map(|count| format!("EVAL \"{source}\" 1 {{jobs}}other {count}"));
    let is_long = |request: &String| {
        let started_at = Instant::now();
        client.assert_replies(&[(request, "nil")]);
        started_at.elapsed() >= min_duration
    };
    requests.find(is_long).expect("the iterator is infinite")
}

#[test]
fn pop_of_a_connected_client_is_served_between_long_scripts() {
    let late_write_timeout_ms = 200;
    let cluster = start_cluster_without_failover(late_write_timeout_ms);
    let proxy = Proxy::start(&cluster, &[]);
    let (mut consumer, item_count) = (proxy.connect(), 4);
    consumer.execute_command(&format!("RPUSH jobs{}", " a".repeat(item_count)));
    let min_duration = 3 * Duration::from_millis(late_write_timeout_ms.into());
    let request = calibrate_script(&mut consumer, min_duration);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            let (mut client, sender, request) = (proxy.connect(), &sender, &request);
            scope.spawn(move || while sender.send(client.execute_command(request)).is_ok() {});
        }
        // Dropping the receiver ends the scripts, also after a panic.
        let receiver = receiver;
        assert_eq!(receiver.recv_timeout(TIMEOUT).unwrap(), "nil");
        consumer.assert_replies(&vec![("BLPOP jobs 0", "[jobs a]"); item_count]);
        // Each pop waits for one script. A stall of the proxy can delay its pings, so that a pop is refused and repeated.
        let script_count = receiver.try_iter().count();
        assert!(script_count <= 3 * item_count, "{item_count} pops waited for {script_count} scripts");
    });
}

#[test]
fn only_the_undelivered_item_of_a_killed_proxy_becomes_a_dead_letter() {
    let cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut direct = PlainClient::connect(&find_primary(&cluster));
    direct.assert_replies(&[("RPUSH {q} direct confirmed unread", "3"), ("BLPOP {q} 0", "[{q} direct]")]);
    let mut consumer = proxy.connect();
    consumer.assert_replies(&[("BLPOP {q} 0", "[{q} confirmed]")]);
    // The replies exceed the socket buffers.
    let echoes = format!("ECHO {}\r\n", "x".repeat(50_000)).repeat(600);
    consumer.stream.write_all(format!("{echoes}BLPOP {{q}} 0\r\n").as_bytes()).unwrap();
    let mut wait_for_reply = |command: &str, expected: &str| {
        let require_reply = || {
            let reply = direct.execute_command(command);
            ensure!(reply == expected, "{command} has replied {reply}");
            Ok(())
        };
        wait_until(TIMEOUT, require_reply).unwrap()
    };
    wait_for_reply("LLEN {q}", "0");
    drop(proxy);
    wait_for_reply("HVALS {q}:rkv-undelivered", "[unread]");
}
