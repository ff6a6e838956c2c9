//! End-to-end tests of the asynchronous native client.

mod common;

use std::io::{Read, Write};
use std::task::{Context, Waker};
use std::time::Duration;

use rushkv_client::{Client, ClientConfig, Error, Reply, Request, Transaction};
use rushkv_resp::native::{self, Call, ServerFrame};
use rushkv_types::{compute_slot, get_partition};
use tokio::task::JoinSet;

use self::common::{
    ClusterSettings, PlainClient, Role, TIMEOUT, TestCluster, wait_until, wait_until_stopped,
};

#[tokio::test]
async fn commands_and_transactions_report_versions_and_errors() {
    let cluster = TestCluster::start(3);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    let version = client.execute_command(&["SET", "{u}:n", "1"]).await.unwrap().version;
    assert!(version > 0);
    assert_eq!(client.get_key_version("{u}:n").await, Ok(version));

    let transaction = Transaction::new()
        .watch_key("{u}:n", version)
        .add_command(&["INCR", "{u}:n"])
        .add_command(&["ZADD", "{u}:inbox", "1", "hello"]);
    let response = client.execute_transaction(&transaction).await.unwrap();
    assert_eq!(response.reply, Reply::Array(vec![Reply::Integer(2), Reply::Integer(1)]));
    assert!(response.version > version);
    assert_eq!(client.execute_transaction(&transaction).await, Err(Error::WatchConflict));

    let wrong_type = client.execute_command(&["GET", "{u}:inbox"]).await;
    assert!(matches!(wrong_type, Err(Error::Server(message)) if message.starts_with("WRONGTYPE")));
    for arguments in [&["MGET", "a", "b"][..], &["GET"], &["PING"], &["DBSIZE"], &[]] {
        assert!(
            matches!(client.execute_command(arguments).await, Err(Error::InvalidRequest(_))),
            "{arguments:?}"
        );
    }
}

#[tokio::test]
async fn errors_of_scripts_are_neither_retried_nor_reported_as_refusals() {
    let cluster = TestCluster::start(3);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    let source = "redis.call('INCR', KEYS[1]) return redis.error_reply('STALE token')";
    assert_eq!(
        client.execute_command(&["EVAL", source, "1", "n"]).await,
        Err(Error::Script("STALE token".into()))
    );
    let result = client.execute_command(&["EVALSHA", &"0".repeat(40), "1", "n"]).await;
    assert!(matches!(result, Err(Error::Server(message)) if message.starts_with("NOSCRIPT")));
    for message in ["EXPIRED token", "TRYAGAIN later", "UNCERTAIN outcome"] {
        let result = client
            .execute_command(&["EVAL_RO", "return redis.error_reply(ARGV[1])", "1", "n", message])
            .await;
        assert_eq!(result, Err(Error::Server(message.into())));
    }
    let response =
        client.execute_command(&["EVAL_RO", "return {redis.call('GET', KEYS[1])}", "1", "n"]).await;
    assert_eq!(response.unwrap().reply, Reply::Array(vec![Reply::Bulk(b"1"[..].into())]));
}

#[tokio::test]
async fn concurrent_increments_apply_once_while_a_primary_is_frozen() {
    let cluster = TestCluster::start(4);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    let (key_count, round_count) = (64, 20);
    let mut calls = JoinSet::new();
    for round in 0..round_count {
        for key_index in 0..key_count {
            let client = client.clone();
            calls.spawn(async move {
                (key_index, client.execute_command(&["INCR", &format!("n{key_index}")]).await)
            });
        }
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        if round == round_count / 2 {
            cluster.freeze_node("server-0").unwrap();
        }
    }
    let results = calls.join_all().await.into_iter();
    let mut counts: Vec<_> =
        results.map(|(key_index, result)| (key_index, result.unwrap().reply.as_integer().unwrap())).collect();
    counts.sort_unstable();
    let expected: Vec<_> =
        (0..key_count).flat_map(|key_index| (1..=round_count).map(move |count| (key_index, count))).collect();
    assert_eq!(counts, expected);
}

#[tokio::test]
async fn a_write_larger_than_a_checkpoint_survives_a_restart_of_all_servers() {
    let extra_arguments = ["--memory", "128MiB"].map(str::to_owned).to_vec();
    let settings = ClusterSettings {
        server_count: 3,
        partition_count: 1,
        extra_arguments,
        ..ClusterSettings::default()
    };
    let mut cluster = TestCluster::start_with_settings(settings);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    let (field_count, value) = (40_000, "v".repeat(200));
    for start in (0..field_count).step_by(100) {
        let fields = (start..start + 100).flat_map(|index| [index.to_string(), value.clone()]);
        let arguments: Vec<_> = ["HSET".to_owned(), "{u}old".to_owned()].into_iter().chain(fields).collect();
        client.execute_command(&arguments).await.unwrap();
    }
    let expected = client.execute_command(&["HGETALL", "{u}old"]).await.unwrap().reply;
    assert!(matches!(&expected, Reply::Array(items) if items.len() == 2 * field_count));

    let version = client.execute_command(&["RENAME", "{u}old", "{u}new"]).await.unwrap().version;
    let servers = cluster.list_nodes(Role::Server);
    cluster.kill_nodes(&servers).unwrap();
    cluster.restart_nodes(&servers).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(client.get_key_version("{u}new").await, Ok(version));
    assert_eq!(client.get_key_version("{u}old").await, Ok(0));
    assert!(client.execute_command(&["HGETALL", "{u}new"]).await.unwrap().reply == expected);
    wait_until(TIMEOUT, || cluster.run_admin(&["verify"])).unwrap();
}

#[tokio::test]
async fn backup_answers_reads_of_a_frozen_primary_that_is_not_replaced() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    client.execute_command(&["SET", "key", "value"]).await.unwrap();
    // A later entry tells the backups that the first one has committed.
    client.execute_command(&["SET", "other", "value"]).await.unwrap();
    let primary = cluster.fetch_status().unwrap().partitions[0].primary.clone();
    let primary_name = cluster.find_node(&primary).unwrap();
    cluster.freeze_node(&primary_name).unwrap();
    wait_until_stopped(cluster.get_node(&primary_name).pid);
    let mut reads = JoinSet::new();
    let result = loop {
        let client = client.clone();
        reads.spawn(async move { client.execute_command(&["GET", "key"]).await });
        if let Ok(result) = tokio::time::timeout(std::time::Duration::from_secs(1), reads.join_next()).await {
            break result.unwrap().unwrap();
        }
    };
    assert_eq!(result.unwrap().reply.as_bytes(), Some(&b"value"[..]));
    assert!(client.get_counters().backup_reply_count > 0);
}

#[tokio::test]
async fn writes_behind_a_long_script_do_not_pause_the_connection_of_other_partitions() {
    // Both partitions must keep their primary.
    let settings = ClusterSettings { server_count: 3, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let partitions = cluster.fetch_status().unwrap().partitions;
    let find_partition =
        |key: &str| get_partition(compute_slot(key.as_bytes()), partitions.len() as u32).to_index();
    let (busy_partition, mut keys) = (find_partition("busy"), (0..).map(|index: u32| index.to_string()));
    let address = &partitions[busy_partition].primary;
    let idle_key = keys
        .find(|key| {
            find_partition(key) != busy_partition && partitions[find_partition(key)].primary == *address
        })
        .unwrap();
    let source = "local a = ('x'):rep(999):rep(4000) local b = a .. 'y' while a < b do end";
    for value_bytes in [200_000, 300_000] {
        let (client, value) =
            (Client::new(ClientConfig::new(cluster.list_addresses())), "x".repeat(value_bytes));
        client.execute_command(&["INCR", &idle_key]).await.unwrap();
        let (mut busy, mut commands) = (PlainClient::connect(address), Vec::new());
        write!(busy.stream, "EVAL \"{source}\" 1 busy\r\n").unwrap();
        wait_until(TIMEOUT, || {
            let info = PlainClient::connect(address).execute_command("INFO");
            anyhow::ensure!(!info.contains("parked_requests:0\r"), "the script has not started");
            Ok(())
        })
        .unwrap();
        rushkv_resp::encode_request(&mut commands, &["SET", "busy", &value]);
        let request = Request {
            slot: compute_slot(b"busy"),
            is_write: true,
            commands: &commands,
            ..Request::default()
        };
        // A connection pauses at 16 MiB of parked calls.
        let writes: Vec<_> = (0..18_000_000 / value_bytes).map(|_| client.submit_request(request)).collect();
        // This call is as large as those, so it does not pass them in the client.
        client.execute_command(&["SET", &format!("{{{idle_key}}}:text"), &value]).await.unwrap();
        busy.stream.set_nonblocking(true).unwrap();
        assert_eq!(busy.read_reply(), None, "the script has ended before the other partition's write");
        for write in writes {
            assert_eq!(write.await.unwrap().bytes, b"+OK\r\n");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn server_holds_more_blocking_calls_of_a_client_than_fit_on_one_connection() {
    const WAIT_COUNT: usize = 5000;
    let cluster = TestCluster::start(3);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    let start_wait = |index| {
        let mut commands = Vec::new();
        rushkv_resp::encode_request(&mut commands, &["RKV.AWAIT", &format!("{{jobs}}{index}"), "0"]);
        let request = Request { slot: compute_slot(b"jobs"), commands: &commands, ..Request::default() };
        client.get_waiting_client().submit_request(request)
    };
    let _waits: Vec<_> = (0..WAIT_COUNT).map(start_wait).collect();
    wait_until(TIMEOUT, || {
        let has_all_waits = |address: &String| {
            let info = PlainClient::connect(address).execute_command("INFO");
            info.contains(&format!("parked_requests:{WAIT_COUNT}\r"))
        };
        anyhow::ensure!(
            cluster.list_addresses().iter().any(has_all_waits),
            "no server holds {WAIT_COUNT} calls"
        );
        Ok(())
    })
    .unwrap();
}

#[tokio::test]
async fn blocking_pop_outlasts_the_call_timeout_and_a_dropped_one_takes_no_item() {
    let cluster = TestCluster::start(3);
    let mut config = ClientConfig::new(cluster.list_addresses());
    let producer = Client::new(config.clone());
    config.settings.call_timeout = Duration::from_secs(3);
    let consumer = Client::new(config);
    let pop = ["BLPOP", "jobs", "0"];
    tokio::time::timeout(Duration::from_millis(500), consumer.execute_command(&pop)).await.unwrap_err();
    let push_item = async {
        tokio::time::sleep(Duration::from_millis(3_500)).await;
        producer.execute_command(&["RPUSH", "jobs", "a", "b"]).await.unwrap();
    };
    let (response, ()) = tokio::join!(consumer.execute_command(&pop), push_item);
    let expected = [&b"jobs"[..], b"a"].map(|text| Reply::Bulk(text.into()));
    assert_eq!(response.unwrap().reply, Reply::Array(expected.into()));
    assert_eq!(producer.execute_command(&["RPUSH", "jobs", "c"]).await.unwrap().reply, Reply::Integer(2));
    assert_eq!(producer.execute_command(&["BLPOP", "other", "0.1"]).await.unwrap().reply, Reply::Null);
    assert!(matches!(producer.execute_command(&["BZPOPMIN", "jobs", "0"]).await, Err(Error::Server(_))));
    let result = producer.execute_command(&["RKV.ONCE", "jobs", "id", "BLPOP", "jobs", "0"]).await;
    assert!(matches!(result, Err(Error::InvalidRequest(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_stream_read_gets_the_entry_that_follows_its_start() {
    let cluster = TestCluster::start(3);
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    client.execute_command(&["XADD", "events", "1", "f", "old"]).await.unwrap();
    let reader = client.clone();
    let read = tokio::spawn(async move {
        reader.execute_command(&["XREAD", "BLOCK", "0", "STREAMS", "events", "$"]).await
    });
    wait_until(TIMEOUT, || {
        let is_blocked = |address: &String| {
            PlainClient::connect(address).execute_command("INFO").contains("blocked_clients:1\r")
        };
        anyhow::ensure!(cluster.list_addresses().iter().any(is_blocked), "the read has not blocked");
        Ok(())
    })
    .unwrap();
    client.execute_command(&["XADD", "events", "2", "f", "new"]).await.unwrap();
    let expected = client.execute_command(&["XREAD", "STREAMS", "events", "1"]).await.unwrap().reply;
    assert!(expected != Reply::Null && read.await.unwrap().unwrap().reply == expected);
}

#[test]
fn server_reports_the_progress_of_an_incomplete_call() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let mut client = PlainClient::connect(&cluster.list_addresses()[0]);
    client.execute_command("RKV.NATIVE 1").parse::<u64>().unwrap();
    let (mut call, mut input) = (Vec::new(), [0; 1024]);
    native::write_call(&mut call, &Call { commands: &[0; 1 << 20], ..Call::default() });
    client.stream.write_all(&call[..call.len() - 1]).unwrap();
    let size = client.stream.read(&mut input).expect("the server has sent no frame");
    let frame = native::parse_server_frame(&input[..size]).unwrap();
    assert!(matches!(frame, Some((ServerFrame::Routes { routes, .. }, _)) if routes.is_empty()));
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[test]
fn blocking_command_works_after_the_runtime_of_the_first_one_has_ended() {
    let (cluster, runtime) = (TestCluster::start(3), create_runtime());
    let client = runtime.block_on(async { Client::new(ClientConfig::new(cluster.list_addresses())) });
    let (pop, other_client) = (["BLPOP", "jobs", "0.01"], client.clone());
    let use_other_runtime = move || create_runtime().block_on(other_client.execute_command(&pop));
    runtime.block_on(async {
        assert_eq!(tokio::task::spawn_blocking(use_other_runtime).await.unwrap().unwrap().reply, Reply::Null);
        let response = tokio::time::timeout(TIMEOUT, client.execute_command(&pop)).await.unwrap();
        assert_eq!(response.unwrap().reply, Reply::Null);
    });
}

#[test]
fn end_of_a_runtime_confirms_a_received_item_and_returns_that_of_a_dropped_pop() {
    let (cluster, observer_runtime) = (TestCluster::start_in_memory(Default::default()), create_runtime());
    let create_client = async || Client::new(ClientConfig::new(cluster.list_addresses()));
    let observer = observer_runtime.block_on(create_client());
    let execute =
        |arguments: &[&str]| observer_runtime.block_on(observer.execute_command(arguments)).unwrap().reply;
    execute(&["RPUSH", "jobs", "a", "b"]);
    let pop = ["BLPOP", "jobs", "0"];
    let version = create_runtime()
        .block_on(async { create_client().await.execute_command(&pop).await.unwrap().version });
    assert_eq!(execute(&["RKV.ABANDON", "jobs", &version.to_string()]), Reply::Integer(0));

    // The future is polled only once, so it never receives the item.
    let runtime = create_runtime();
    let client = runtime.block_on(create_client());
    let mut pending_pop = Box::pin(client.execute_command(&pop));
    runtime.block_on(async {
        assert!(pending_pop.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        while client.execute_command(&["LLEN", "jobs"]).await.unwrap().reply != Reply::Integer(0) {}
    });
    drop(runtime);
    drop(pending_pop);
    assert_eq!(execute(&["LLEN", "jobs"]), Reply::Integer(1));
}

#[tokio::test]
async fn next_read_with_noack_receives_the_entries_of_a_dropped_one() {
    let cluster = TestCluster::start_in_memory(Default::default());
    let client = Client::new(ClientConfig::new(cluster.list_addresses()));
    client.execute_command(&["XGROUP", "CREATE", "jobs", "group", "$", "MKSTREAM"]).await.unwrap();
    client.execute_command(&["XADD", "jobs", "1-1", "field", "value"]).await.unwrap();
    let build_read =
        |timeout| ["XREADGROUP", "GROUP", "group", "a", "BLOCK", timeout, "NOACK", "STREAMS", "jobs", ">"];
    let read = build_read("0");
    let mut dropped_read = Box::pin(client.execute_command(&read));
    assert!(dropped_read.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    let last_id = Reply::Bulk(b"1-1"[..].into());
    while client.execute_command(&["RKV.XLASTID", "jobs", "group"]).await.unwrap().reply != last_id {}
    drop(dropped_read);
    assert_ne!(client.execute_command(&build_read("1")).await.unwrap().reply, Reply::Null);
    assert_eq!(client.execute_command(&build_read("1")).await.unwrap().reply, Reply::Null);
}
