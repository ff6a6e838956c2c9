//! The limits of connections and memory.

use std::io::Write;
use std::time::Duration;

use crate::common::{ClusterSettings, PlainClient, TIMEOUT, TestCluster, wait_until};
use crate::support::Proxy;

const VALUE_BYTES: usize = 4 << 20;

#[test]
fn connection_limit_is_enforced_and_released() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &["--max-connections", "1"]);
    let mut client = proxy.connect();
    client.assert_replies(&[("PING", "PONG")]);
    assert_eq!(proxy.connect().read_reply().unwrap(), "-ERR max number of clients reached");
    drop(client);
    wait_until_served(&proxy.address);
}

fn wait_until_served(address: &str) {
    wait_until(TIMEOUT, || {
        let mut client = PlainClient::connect(address);
        client.stream.write_all(b"PING\r\n")?;
        anyhow::ensure!(client.read_reply().as_deref() == Some("PONG"), "the connection was refused");
        Ok(())
    })
    .unwrap();
}

fn count_open_files(pid: u32) -> u64 {
    std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64
}

/// Lets the process `pid` open only `free_count` more files, and returns its new limit.
fn lower_file_limit(pid: u32, free_count: u64) -> u64 {
    let file_limit = count_open_files(pid) + free_count;
    let limit = libc::rlimit { rlim_cur: file_limit, rlim_max: file_limit };
    // SAFETY: the pointer is that of a valid `rlimit`, and the process belongs to this test.
    assert_eq!(unsafe { libc::prlimit(pid as i32, libc::RLIMIT_NOFILE, &limit, std::ptr::null_mut()) }, 0);
    file_limit
}

/// Opens 60 connections to `address`, and checks that each is served or refused, and that most are refused. A late one
/// can be served, because the process closes other files meanwhile.
fn connect_beyond_file_limit(address: &str) -> Vec<PlainClient> {
    let mut clients: Vec<_> = (0..60).map(|_| PlainClient::connect(address)).collect();
    let replies = clients.iter_mut().map(|client| client.execute_command("PING"));
    let errors: Vec<_> = replies.filter(|reply| reply != "PONG").collect();
    assert!(errors.len() > 30, "{errors:?}");
    errors.iter().for_each(|error| assert_eq!(error, "-ERR max number of clients reached"));
    clients
}

/// Lets the process `pid` open only a few more files, and checks that connections to `address` cannot take them all, that
/// further clients are refused at once, that the others are served, and that the limit ends with them.
fn check_file_limit(pid: u32, address: &str) {
    let mut first_client = PlainClient::connect(address);
    first_client.assert_replies(&[("INCR n", "1")]);
    let file_limit = lower_file_limit(pid, 20);
    let clients = connect_beyond_file_limit(address);
    assert!(count_open_files(pid) < file_limit, "the clients have taken the last descriptor");
    first_client.assert_replies(&[("INCR n", "2")]);
    drop(clients);
    wait_until_served(address);
}

#[test]
fn proxy_refuses_clients_at_the_limit_on_open_files() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &[]);
    check_file_limit(proxy.get_pid(), &proxy.address);
}

#[test]
fn server_refuses_clients_at_the_limit_on_open_files() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let primary = cluster.fetch_status().unwrap().partitions.remove(0).primary;
    check_file_limit(cluster.get_node(&cluster.find_node(&primary).unwrap()).pid, &primary);
}

/// Starts a cluster for [`start_loaded_proxy`], whose writes would delay the syncs of other tests on a disk.
fn start_memory_cluster() -> TestCluster {
    TestCluster::start_in_memory(ClusterSettings { server_count: 3, ..ClusterSettings::default() })
}

/// Starts a proxy with `thread_count` threads, and stores 32 values of [`VALUE_BYTES`] in different slots.
fn start_loaded_proxy(cluster: &TestCluster, thread_count: usize) -> Proxy {
    let proxy = Proxy::start(cluster, &["--threads", &thread_count.to_string()]);
    let mut client = proxy.connect();
    for index in 0..32 {
        client.assert_replies(&[(
            &format!("SETRANGE k{index} {} x", VALUE_BYTES - 1),
            &VALUE_BYTES.to_string(),
        )]);
    }
    proxy
}

fn send_reads(proxy: &Proxy, read_count: usize) -> PlainClient {
    let mut client = proxy.connect();
    let pipeline: String = (0..read_count).map(|index| format!("GET k{}\r\n", index % 32)).collect();
    client.stream.write_all(pipeline.as_bytes()).unwrap();
    client
}

fn read_values(client: &mut PlainClient, read_count: usize) {
    (0..read_count).for_each(|_| assert_eq!(client.read_reply().map(|value| value.len()), Some(VALUE_BYTES)));
}

#[test]
fn clients_that_do_not_read_get_backpressure_and_later_their_replies() {
    let cluster = start_memory_cluster();
    let proxy = start_loaded_proxy(&cluster, 1);
    let mut clients: Vec<_> = (0..5).map(|_| send_reads(&proxy, 2_000)).collect();
    std::thread::sleep(Duration::from_secs(2));
    read_values(&mut send_reads(&proxy, 4), 4);
    read_values(&mut clients[0], 40);
    proxy.assert_peak_memory_below(400 << 20);
}

#[test]
fn many_clients_that_do_not_read_are_closed_and_the_others_served() {
    let cluster = start_memory_cluster();
    let proxy = start_loaded_proxy(&cluster, 1);
    let _clients: Vec<_> = (0..60).map(|_| send_reads(&proxy, 2_000)).collect();
    proxy.connect().assert_replies(&[("INCR n", "1")]);
    read_values(&mut send_reads(&proxy, 2), 2);
    proxy.assert_peak_memory_below(400 << 20);
}

#[test]
fn clients_that_do_not_read_share_one_budget_on_all_threads() {
    let cluster = start_memory_cluster();
    let proxy = start_loaded_proxy(&cluster, 4);
    let _clients: Vec<_> = (0..40).map(|_| send_reads(&proxy, 2_000)).collect();
    std::thread::sleep(Duration::from_secs(3));
    // These connections reach every thread.
    (0..4).for_each(|_| read_values(&mut send_reads(&proxy, 1), 1));
    proxy.assert_peak_memory_below(400 << 20);
}

/// Sends a request of `value_bytes` while `reader_count` clients have an unread reply of 20 MB each.
fn check_request_beside_late_readers(reader_count: usize, value_bytes: usize, expected: &str) {
    const LARGE_BYTES: usize = 6_700_000;
    let cluster = start_memory_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut writer = proxy.connect();
    writer.assert_replies(&[(&format!("SETRANGE large {} x", LARGE_BYTES - 1), &LARGE_BYTES.to_string())]);
    let start_reader = |_| {
        let mut reader = proxy.connect();
        reader.stream.write_all(b"MGET large large large\r\n").unwrap();
        reader.stream.peek(&mut [0]).unwrap();
        reader
    };
    let readers: Vec<_> = (0..reader_count).map(start_reader).collect();
    let mut request = Vec::new();
    rushkv_resp::encode_request(&mut request, &["SET", "value", &"v".repeat(value_bytes)]);
    writer.stream.write_all(&request).unwrap();
    let reply = writer.read_reply().unwrap();
    assert!(reply.starts_with(expected), "got {reply}; expected {expected}");
    for mut reader in readers {
        assert!(
            reader.read_reply().is_some_and(|values| values.len() >= 3 * LARGE_BYTES),
            "a reader was closed"
        );
    }
}

#[test]
fn request_of_medium_size_closes_no_client_that_reads_late() {
    // The replies fill over half of the budget.
    check_request_beside_late_readers(7, 200_000, "OK");
}

#[test]
fn large_request_closes_no_client_that_reads_late() {
    check_request_beside_late_readers(7, 4_000_000, "OK");
}

#[test]
fn clients_that_keep_reading_large_replies_are_not_closed() {
    let cluster = start_memory_cluster();
    let (proxy, read_count) = (start_loaded_proxy(&cluster, 4), 10);
    std::thread::scope(|scope| {
        for mut client in (0..48).map(|_| send_reads(&proxy, read_count)) {
            scope.spawn(move || {
                for _ in 0..read_count {
                    std::thread::sleep(Duration::from_millis(350));
                    read_values(&mut client, 1);
                }
            });
        }
    });
}

#[test]
fn concurrent_large_requests_on_all_threads_close_no_connection() {
    let proxy = Proxy::spawn_process(std::process::Command::new(crate::common::BINARY).args([
        "proxy",
        "--address",
        &format!("127.0.0.1:{}", crate::support::find_free_port()),
        "--threads",
        "8",
    ]));
    let mut request = Vec::new();
    rushkv_resp::encode_request(&mut request, &["UNKNOWN", &"x".repeat(30 << 20)]);
    std::thread::scope(|scope| {
        for mut client in (0..16).map(|_| proxy.connect()) {
            let request = &request;
            scope.spawn(move || {
                client.stream.write_all(request).unwrap();
                assert!(client.read_reply().unwrap().starts_with("-ERR unknown command"));
            });
        }
    });
    proxy.assert_peak_memory_below(400 << 20);
}

/// Sends `requests` from 64 connections at once, which exceeds the budget, with a pause of `delay_ms` after each MiB. Requires
/// `reply_count` replies on each.
fn check_concurrent_input(requests: &[u8], reply_count: usize, delay_ms: u64) {
    let address = format!("127.0.0.1:{}", crate::support::find_free_port());
    let (proxy, barrier) = (Proxy::start_at(&address), std::sync::Barrier::new(64));
    let (prefix, suffix) = requests.split_at(20_000);
    let try_upload = |mut client: PlainClient| {
        client.stream.write_all(prefix).unwrap();
        barrier.wait();
        let is_sent = suffix.chunks(1 << 20).all(|chunk| {
            let result = client.stream.write_all(chunk);
            std::thread::sleep(Duration::from_millis(delay_ms));
            result.is_ok()
        });
        is_sent && (0..reply_count).all(|_| client.read_reply().is_some())
    };
    let results = std::thread::scope(|scope| {
        let clients = [(); 64].map(|()| proxy.connect());
        clients.map(|client| scope.spawn(|| try_upload(client))).map(|thread| thread.join().unwrap())
    });
    assert!(!results.contains(&false), "the proxy has closed a connection");
}

fn build_request_with_many_arguments(value_count: usize) -> Vec<u8> {
    let (mut request, value) = (Vec::new(), "x".repeat(10_000));
    rushkv_resp::encode_request(&mut request, &[vec!["UNKNOWN"], vec![&value[..]; value_count]].concat());
    request
}

#[test]
#[should_panic(expected = "the proxy has closed a connection")]
fn known_issue_slow_uploads_with_many_arguments_are_closed() {
    check_concurrent_input(&build_request_with_many_arguments(1_200), 1, 600);
}

#[test]
fn request_with_many_arguments_does_not_wait_for_a_whole_turn_of_each_slow_upload() {
    let proxy = Proxy::start_at(&format!("127.0.0.1:{}", crate::support::find_free_port()));
    // These hold over a quarter of the budget.
    let _holders = [(); 5].map(|()| {
        let mut client = proxy.connect();
        client
            .stream
            .write_all(&[&b"*2\r\n$7\r\nUNKNOWN\r\n$8000000\r\n"[..], &[b'x'; 7_000_000]].concat())
            .unwrap();
        client
    });
    let request = build_request_with_many_arguments(30);
    let _uploaders = [(); 40].map(|()| {
        let mut client = proxy.connect();
        client.stream.write_all(&request[..200_000]).unwrap();
        client
    });
    std::thread::sleep(Duration::from_millis(200));
    let mut client = proxy.connect();
    // Their turns would take 20 s.
    client.stream.set_read_timeout(Some(Duration::from_secs(12))).unwrap();
    client.stream.write_all(&request).unwrap();
    assert!(client.read_reply().is_some(), "the request has no reply");
}

#[test]
fn concurrent_requests_with_many_arguments_close_no_connection() {
    let request = build_request_with_many_arguments(800);
    check_concurrent_input(&request, 1, 5);
}

#[test]
fn concurrent_large_transactions_close_no_connection() {
    let mut request = Vec::new();
    rushkv_resp::encode_request(&mut request, &["SET", "key", &"x".repeat(10_000)]);
    check_concurrent_input(&[&b"MULTI\r\n"[..], &request.repeat(800), b"DISCARD\r\n"].concat(), 802, 5);
}

#[test]
#[should_panic(expected = "a reader was closed")]
fn known_issue_very_large_request_closes_a_client_that_reads_late() {
    check_request_beside_late_readers(9, 30_000_000, "-ERR value size");
}

#[test]
fn concurrent_reads_across_slots_close_no_connection() {
    let cluster = start_memory_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let keys: Vec<_> = (0..50).map(|index| format!("key{index}")).collect();
    let writes: Vec<_> = keys.iter().map(|key| format!("SETRANGE {key} 99999 x")).collect();
    proxy.connect().execute_pipeline(&writes);
    let (request, barrier) = (format!("MGET {}\r\n", keys.join(" ")), std::sync::Barrier::new(100));
    std::thread::scope(|scope| {
        for mut client in (0..100).map(|_| proxy.connect()) {
            let (request, barrier) = (&request, &barrier);
            scope.spawn(move || {
                barrier.wait();
                client.stream.write_all(request.as_bytes()).unwrap();
                let reply = client.read_reply().expect("the proxy has closed the connection");
                assert!(reply.len() >= 5_000_000, "got {reply}");
            });
        }
    });
}

#[test]
fn merged_reply_is_limited() {
    let cluster = start_memory_cluster();
    let proxy = start_loaded_proxy(&cluster, 1);
    let keys: String = (0..32).map(|index| format!(" k{index}")).collect();
    proxy.connect().assert_replies(&[(&format!("MGET{keys}"), "-ERR reply"), (&format!("DEL{keys}"), "32")]);
}

#[test]
fn concurrent_commands_with_many_keys_wait_for_their_turn() {
    let cluster = TestCluster::start(3);
    let proxy = Proxy::start(&cluster, &["--threads", "1"]);
    let keys: Vec<_> = (0..4_200).map(|index| index.to_string()).collect();
    let mut clients: Vec<_> = (0..150).map(|_| proxy.connect()).collect();
    for (index, client) in clients.iter_mut().enumerate() {
        // Identical reads would share their calls.
        let keys = keys.iter().map(|key| format!("{index}:{key}"));
        let mut request = Vec::new();
        rushkv_resp::encode_request(
            &mut request,
            &["EXISTS".to_owned()].into_iter().chain(keys).collect::<Vec<_>>(),
        );
        client.stream.write_all(&request).unwrap();
    }
    clients.iter_mut().for_each(|client| assert_eq!(client.read_reply().unwrap(), "0"));
    proxy.assert_peak_memory_below(128 << 20);
}

#[test]
fn large_budget_holds_more_requests_than_a_default_native_client() {
    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_server.local_addr().unwrap().to_string();
    let arguments = ["proxy", "--address", &address, "--threads", "1", "--thread-memory", "2GiB"];
    let proxy = Proxy::spawn_process(std::process::Command::new(crate::common::BINARY).args(arguments));
    let mut request = Vec::new();
    rushkv_resp::encode_request(&mut request, &["SET", "k", &"x".repeat(VALUE_BYTES)]);
    let mut clients: Vec<_> = (0..70).map(|_| proxy.connect()).collect();
    clients.iter_mut().for_each(|client| client.stream.write_all(&request).unwrap());
    for mut client in clients {
        let reply = client.read_reply().unwrap();
        assert!(reply.starts_with("-TIMEDOUT the call timed out"), "{reply}");
    }
}
