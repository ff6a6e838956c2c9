//! Malformed and oversized input, and the memory that connections can hold.

use std::io::{Read, Write};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::ensure;
use rushkv_resp::encode_request;

use crate::common::{PlainClient, TIMEOUT, wait_until};
use crate::{fetch_info_field, find_primary, start_cluster_without_failover, start_single_partition_cluster};

fn execute_binary_command(client: &mut PlainClient, arguments: &[&[u8]]) -> String {
    let mut request = Vec::new();
    encode_request(&mut request, arguments);
    client.stream.write_all(&request).unwrap();
    client.read_reply().unwrap()
}

#[test]
fn malformed_input_closes_only_its_connection() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let mut other_client = PlainClient::connect(&primary);
    let malformed_inputs = ["*1\r\n#\r\n", "*x\r\n", "*1\r\n$-5\r\n", "GET \"key\r\n", "POST / HTTP/1.1\r\n"];
    for (index, input) in malformed_inputs.into_iter().enumerate() {
        let mut client = PlainClient::connect(&primary);
        client.stream.write_all(format!("INCR count\r\n{input}\r\nINCR count\r\n").as_bytes()).unwrap();
        assert_eq!(client.read_reply(), Some((index + 1).to_string()));
        assert!(client.read_reply().unwrap().starts_with("-ERR Protocol error"), "{input}");
        assert_eq!(client.read_reply(), None);
    }
    for frame in [&[1, 0, 0, 0, 77][..], &[255, 255, 255, 255], &[3, 0, 0, 0, 1, 0, 0]] {
        let mut client = PlainClient::connect(&primary);
        client.execute_command("RKV.NATIVE 1").parse::<u64>().unwrap();
        client.stream.write_all(frame).unwrap();
        assert_eq!(client.read_reply(), None);
    }
    other_client.assert_replies(&[("GET count", "5")]);
}

#[test]
fn oversized_requests_are_refused_and_the_connection_stays_usable() {
    let cluster = start_cluster_without_failover();
    let client = &mut PlainClient::connect(&find_primary(&cluster));
    let bytes = vec![b'x'; 33 << 20];
    let largest_value = &bytes[..8 << 20];
    for (arguments, expected) in [
        (&[b"SET", &bytes[..65_537], b"1"], "key size of 65537 bytes exceeds the limit of 65536 bytes"),
        (
            &[b"SET", b"k", &bytes[..(8 << 20) + 1]],
            "value size of 8388609 bytes exceeds the limit of 8388608",
        ),
        (&[b"SET", b"k", &bytes[..]], "exceeds the limit of 33554432 bytes"),
    ] {
        let reply = execute_binary_command(client, arguments);
        assert!(reply.starts_with("-ERR") && reply.contains(expected), "{reply}");
    }
    client.assert_replies(&[("MULTI", "OK")]);
    let replies = [(); 4].map(|()| execute_binary_command(client, &[b"SET", b"k", largest_value]));
    assert!(replies[2] == "QUEUED" && replies[3].starts_with("-ERR transaction size"), "{replies:?}");
    client.assert_replies(&[("EXEC", "-EXECABORT"), ("EXISTS k", "0")]);
    assert_eq!(execute_binary_command(client, &[b"SET", b"k", largest_value]), "OK");
    assert!(client.execute_command("GET k").as_bytes() == largest_value);
}

#[test]
fn client_that_never_reads_holds_bounded_memory() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let (mut client, mut silent_client) = (PlainClient::connect(&primary), PlainClient::connect(&primary));
    assert_eq!(execute_binary_command(&mut client, &[b"SET", b"k", &[b'x'; 100_000]]), "OK");
    silent_client.stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let requests = "GET k\r\n".repeat(150_000);
    let accepted_count =
        (0..200).take_while(|_| silent_client.stream.write_all(requests.as_bytes()).is_ok()).count();
    assert!(accepted_count < 200, "the server never stopped reading");
    let buffer_bytes = fetch_info_field(&mut client, "client_buffer_bytes");
    assert!((1 << 20..80 << 20).contains(&buffer_bytes), "{buffer_bytes}");
    client.assert_replies(&[("INCR count", "1")]);
    assert_eq!(silent_client.read_reply().unwrap().len(), 100_000);
    drop(silent_client);
    wait_until(TIMEOUT, || {
        ensure!(fetch_info_field(&mut client, "client_buffer_bytes") < 4096, "the buffers were not freed");
        Ok(())
    })
    .unwrap();
}

#[test]
fn pipeline_larger_than_the_socket_buffers_completes_without_concurrent_reading() {
    let cluster = start_cluster_without_failover();
    let mut client = PlainClient::connect(&find_primary(&cluster));
    let (key, value) = ("k".repeat(1000), "v".repeat(2000));
    client.assert_replies(&[(&format!("SET {key} {value}"), "OK")]);
    let replies = client.execute_pipeline(&vec![format!("GET {key}"); 24_000]);
    assert!(replies.iter().all(|reply| *reply == value));
}

#[test]
fn concurrent_large_transfers_queue_instead_of_exhausting_memory() {
    let cluster = start_cluster_without_failover();
    let (primary, value) = (&find_primary(&cluster), &vec![b'x'; 8 << 20]);
    // Together the clients send, and then request, twice the 128 MiB that client buffers may hold.
    let clients: Vec<_> = (0..32).map(|_| PlainClient::connect(primary)).collect();
    std::thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || {
                assert_eq!(execute_binary_command(&mut client, &[b"ECHO", value]).len(), value.len())
            });
        }
    });
    assert_eq!(execute_binary_command(&mut PlainClient::connect(primary), &[b"SET", b"k", value]), "OK");
    let mut clients: Vec<_> = (0..32).map(|_| PlainClient::connect(primary)).collect();
    clients.iter_mut().for_each(|client| client.stream.write_all(b"GET k\r\n").unwrap());
    std::thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || assert!(client.read_reply().unwrap().as_bytes() == value));
        }
    });
}

#[test]
fn stalled_large_requests_are_closed_when_another_one_waits() {
    let cluster = start_cluster_without_failover();
    let primary = find_primary(&cluster);
    let mut client = PlainClient::connect(&primary);
    let value = "x".repeat(300_000);
    let mut stalled_clients: Vec<_> = (0..8).map(|_| PlainClient::connect(&primary)).collect();
    for stalled_client in &mut stalled_clients {
        write!(stalled_client.stream, "*2\r\n$4\r\nECHO\r\n$8388608\r\n{value}").unwrap();
    }
    wait_until(TIMEOUT, || {
        ensure!(
            fetch_info_field(&mut client, "client_buffer_bytes") >= 64 << 20,
            "the requests are not admitted"
        );
        Ok(())
    })
    .unwrap();
    assert_eq!(execute_binary_command(&mut client, &[b"SET", b"k", &vec![b'x'; 2 << 20]]), "OK");
    assert!(fetch_info_field(&mut client, "client_buffer_bytes") < 64 << 20);
}

#[test]
fn concurrent_pops_with_large_replies_lose_no_item() {
    const CLIENT_COUNT: usize = 250;
    let cluster = start_cluster_without_failover();
    let (primary, item) = (&find_primary(&cluster), &vec![b'x'; 1_000_000]);
    let mut producer = PlainClient::connect(primary);
    let mut pushed_count = 0;
    while pushed_count < CLIENT_COUNT {
        execute_binary_command(&mut producer, &[b"RPUSH", b"queue", item]);
        pushed_count = producer.execute_command("LLEN queue").parse().unwrap_or(pushed_count);
    }
    // Together the replies have twice the 128 MiB that client buffers may hold.
    let mut clients: Vec<_> = (0..CLIENT_COUNT).map(|_| PlainClient::connect(primary)).collect();
    clients.iter_mut().for_each(|client| client.stream.write_all(b"LPOP queue\r\n").unwrap());
    assert_all_replies(clients, |client| client.read_reply());
}

/// Runs `exchange` on all `clients` at once. Each must get a reply, which may state a timeout on a busy machine.
fn assert_all_replies(
    clients: Vec<PlainClient>,
    exchange: impl Fn(&mut PlainClient) -> Option<String> + Sync,
) {
    let exchange = &exchange;
    let closed_count = std::thread::scope(|scope| {
        let threads: Vec<_> = clients
            .into_iter()
            .map(|mut client| scope.spawn(move || exchange(&mut client).is_none()))
            .collect();
        threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum::<usize>()
    });
    assert_eq!(closed_count, 0, "the server has closed connections");
}

#[test]
fn uploads_that_advance_are_slowed_and_not_closed() {
    let cluster = start_cluster_without_failover();
    let primary = &find_primary(&cluster);
    // The declared sizes exceed the client buffers in the first case, and the received bytes in the second.
    for (client_count, value_bytes, slow_chunk_count) in [(20, 8 << 20, 30), (700, 240_000, 10)] {
        let mut request = Vec::new();
        encode_request(&mut request, &[&b"EXISTS"[..], b"k", &vec![b'x'; value_bytes]]);
        let clients = (0..client_count).map(|_| PlainClient::connect(primary)).collect();
        assert_all_replies(clients, |client| {
            let (slow_part, rest) = request.split_at(slow_chunk_count * 23_000);
            for chunk in slow_part.chunks(23_000) {
                client.stream.write_all(chunk).ok()?;
                std::thread::sleep(Duration::from_millis(100));
            }
            client.stream.write_all(rest).ok()?;
            client.read_reply()
        });
    }
}

/// Runs `check` while `advance` is applied to each of `slow_clients` every 100 ms, and those hold half of the client buffers of `address`.
fn run_beside_slow_transfers(
    address: &str,
    mut slow_clients: Vec<PlainClient>,
    advance: impl Fn(&mut PlainClient) + Send,
    check: impl FnOnce(&mut PlainClient),
) {
    std::thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = channel::<()>();
        scope.spawn(move || {
            while stop_receiver.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
                slow_clients.iter_mut().for_each(&advance);
            }
        });
        let mut client = PlainClient::connect(address);
        wait_until(TIMEOUT, || {
            let buffer_bytes = fetch_info_field(&mut client, "client_buffer_bytes");
            ensure!(buffer_bytes >= 64 << 20, "client_buffer_bytes is {buffer_bytes}, expected 64 MiB");
            Ok(())
        })
        .unwrap();
        check(&mut client);
    });
}

#[test]
fn slow_uploads_leave_room_for_smaller_requests() {
    let cluster = start_cluster_without_failover();
    let primary = &find_primary(&cluster);
    let mut slow_clients: Vec<_> = (0..4).map(|_| PlainClient::connect(primary)).collect();
    for slow_client in &mut slow_clients {
        slow_client.stream.write_all(b"*2\r\n$4\r\nECHO\r\n$22000000\r\n").unwrap();
    }
    let advance = |slow_client: &mut PlainClient| _ = slow_client.stream.write_all(&[b'x'; 4096]);
    run_beside_slow_transfers(primary, slow_clients, advance, |client| {
        let mut request = Vec::new();
        encode_request(&mut request, &[&b"EXISTS"[..], b"k", &[b'x'; 50_000]]);
        let mut clients: Vec<_> = (0..600).map(|_| PlainClient::connect(primary)).collect();
        clients.iter_mut().for_each(|client| client.stream.write_all(&request).unwrap());
        client.assert_replies(&[("PING", "PONG")]);
        assert!(clients.iter_mut().all(|client| client.read_reply().is_some()));
        assert_eq!(execute_binary_command(client, &[b"ECHO", &[b'x'; 500_000]]).len(), 500_000);
        let buffer_bytes = fetch_info_field(client, "client_buffer_bytes");
        assert!(buffer_bytes >= 64 << 20, "the uploads have ended: client_buffer_bytes is {buffer_bytes}");
    });
}

#[test]
fn slow_downloads_leave_room_for_smaller_replies_and_jobs() {
    let cluster = start_cluster_without_failover();
    let primary = &find_primary(&cluster);
    let (mut writer, value) = (PlainClient::connect(primary), vec![b'x'; 8_000_000]);
    assert_eq!(execute_binary_command(&mut writer, &[b"SET", b"large", &value]), "OK");
    assert_eq!(execute_binary_command(&mut writer, &[b"SET", b"medium", &value[..300_000]]), "OK");
    let mut slow_clients: Vec<_> = (0..20).map(|_| PlainClient::connect(primary)).collect();
    for slow_client in &mut slow_clients {
        slow_client.stream.write_all("GET large\r\n".repeat(20).as_bytes()).unwrap();
        slow_client.stream.set_nonblocking(true).unwrap();
    }
    let advance = |slow_client: &mut PlainClient| _ = slow_client.stream.read(&mut [0; 200_000]);
    run_beside_slow_transfers(primary, slow_clients, advance, |client| {
        let script = b"for i = 1, 3000000 do end return redis.call('INCR', KEYS[1])";
        for count in 1..=3 {
            assert_eq!(client.execute_command("GET medium").len(), 300_000);
            assert_eq!(execute_binary_command(client, &[b"EVAL", script, b"1", b"count"]), count.to_string());
        }
    });
}

#[test]
fn connections_beyond_the_limit_are_refused() {
    let cluster = start_single_partition_cluster(&["--server-option=max-clients=20"]);
    let address = cluster.list_addresses().remove(0);
    let mut clients = vec![PlainClient::connect(&address)];
    wait_until(TIMEOUT, || {
        let client_count = fetch_info_field(&mut clients[0], "connected_clients");
        ensure!(
            client_count == 1,
            "connected_clients is {client_count} after the exit of `admin`, expected 1"
        );
        Ok(())
    })
    .unwrap();
    clients.extend((0..20).map(|_| PlainClient::connect(&address)));
    assert_eq!(clients[20].read_reply().unwrap(), "-ERR max number of clients reached");
    clients[0].assert_replies(&[("PING", "PONG")]);
}
