//! `FLUSHALL` takes effect once, however late an attempt arrives.

use std::io::{Read, Write};

use rushkv_resp::encode_request;
use rushkv_resp::native::{self, Call, Envelope, ServerFrame};

use crate::common::{ClusterSettings, PlainClient, Role, TIMEOUT, TestCluster, wait_until};
use crate::mock_server::start_mock_cluster;
use crate::support::Proxy;

fn start_cluster() -> TestCluster {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    TestCluster::start_with_settings(settings)
}

/// Sends one attempt of a flush with `envelope` to the primary, and returns its final reply and version.
fn send_flush(cluster: &TestCluster, envelope: Envelope) -> (String, u64) {
    let mut commands = Vec::new();
    encode_request(&mut commands, &["RKV.PARTITION", "0", "FLUSHALL"]);
    wait_until(TIMEOUT, || {
        let mut client = PlainClient::connect(&cluster.fetch_status()?.partitions[0].primary);
        client.execute_command("RKV.NATIVE 1").parse::<u64>()?;
        let (mut output, mut input) = (Vec::new(), Vec::new());
        native::write_call(
            &mut output,
            &Call { envelope: Some(envelope), commands: &commands, ..Call::default() },
        );
        client.stream.write_all(&output)?;
        while native::parse_server_frame(&input)?.is_none() {
            let mut byte = [0];
            client.stream.read_exact(&mut byte)?;
            input.push(byte[0]);
        }
        match native::parse_server_frame(&input)? {
            Some((ServerFrame::Reply { version, reply, .. }, _))
                if reply.starts_with(b"+") || reply.starts_with(b"-EXPIRED") =>
            {
                Ok((String::from_utf8_lossy(reply).trim_end().to_owned(), version.0))
            }
            frame => anyhow::bail!("the flush got {frame:?}"),
        }
    })
    .unwrap()
}

#[test]
fn repeated_attempt_of_a_flush_deletes_no_later_write() {
    let mut cluster = start_cluster();
    let proxy = Proxy::start(&cluster, &[]);
    let mut client = proxy.connect();
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let envelope = Envelope { client_id: 7, session_slot: 0, sequence: 2, expires_at: now_ms + 300_000 };
    client.assert_replies(&[("SET old 1", "OK")]);
    let first_reply = send_flush(&cluster, envelope);
    assert_eq!(first_reply.0, "+OK");
    client.assert_replies(&[("SET new 1", "OK")]);
    assert_eq!(send_flush(&cluster, envelope), first_reply);

    let servers = cluster.list_nodes(Role::Server);
    cluster.kill_nodes(&servers).unwrap();
    cluster.restart_nodes(&servers).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    assert_eq!(send_flush(&cluster, envelope), first_reply);
    for stale_envelope in [
        Envelope { sequence: 1, ..envelope },
        Envelope { session_slot: 1, expires_at: now_ms - 1000, ..envelope },
    ] {
        assert!(send_flush(&cluster, stale_envelope).0.starts_with("-EXPIRED"));
    }
    client.assert_replies(&[("MGET old new", "[nil 1]"), ("DBSIZE", "1")]);
    wait_until(TIMEOUT, || cluster.run_admin(&["verify"])).unwrap();
}

#[test]
fn proxy_sends_a_flush_with_an_envelope() {
    let (proxy, calls) = start_mock_cluster(|_| Some(b"+OK\r\n".to_vec()));
    proxy.connect().assert_replies(&[("FLUSHALL", "OK")]);
    let flushes: Vec<_> =
        calls.try_iter().filter(|(commands, _)| commands.ends_with(b"FLUSHALL\r\n")).collect();
    assert!(!flushes.is_empty() && flushes.iter().all(|(_, envelope)| envelope.is_some()), "{flushes:?}");
}
