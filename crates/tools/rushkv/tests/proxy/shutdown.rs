//! A proxy that gets SIGTERM.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex};

use anyhow::ensure;

use crate::common::late_reader::spawn_late_reader;
use crate::common::{TIMEOUT, TestCluster, wait_until};
use crate::mock_server::start_mock_cluster;
use crate::support::Proxy;

/// Sends SIGTERM, and waits until the proxy has closed its listener.
fn begin_stop(proxy: &Proxy) {
    proxy.send_signal(libc::SIGTERM);
    wait_until(TIMEOUT, || {
        ensure!(TcpStream::connect(&proxy.address).is_err(), "the proxy still accepts connections");
        Ok(())
    })
    .unwrap();
}

#[test]
fn stopping_proxy_delivers_a_popped_item_and_ends_a_wait() {
    static IS_RELEASED: (Mutex<bool>, Condvar) = (Mutex::new(false), Condvar::new());
    let (mut proxy, calls) = start_mock_cluster(|call| {
        if !call.commands.ends_with(b"jobs\r\n$1\r\n0\r\n") {
            return call.is_transaction.then(|| b"*1\r\n*-1\r\n".to_vec());
        }
        drop(IS_RELEASED.1.wait_while(IS_RELEASED.0.lock().unwrap(), |is_released| !*is_released));
        Some(b"*1\r\n*2\r\n$4\r\njobs\r\n$1\r\na\r\n".to_vec())
    });
    let wait_for_call = |name: &str| {
        while !String::from_utf8_lossy(&calls.recv_timeout(TIMEOUT).unwrap().0).contains(name) {}
    };
    let [mut idle, mut waiting, mut popping] = [(); 3].map(|()| proxy.connect());
    idle.assert_replies(&[("PING", "PONG")]);
    waiting.stream.write_all(b"BLPOP empty 0\r\n").unwrap();
    wait_for_call("RKV.AWAIT");
    popping.stream.write_all(b"BLPOP jobs 0\r\n").unwrap();
    wait_for_call("jobs");
    begin_stop(&proxy);
    assert_eq!([idle.read_reply(), waiting.read_reply()], [None, None]);
    *IS_RELEASED.0.lock().unwrap() = true;
    IS_RELEASED.1.notify_all();
    assert_eq!([popping.read_reply(), popping.read_reply()], [Some("[jobs a]".into()), None]);
    assert!(proxy.wait_for_exit().success());
}

/// After a close without a reply, a library would repeat the write too.
#[test]
fn stopping_proxy_ends_a_wait_behind_a_write_with_an_error() {
    let cluster = TestCluster::start_without_failover(crate::blocking::create_settings());
    let mut proxy = Proxy::start(&cluster, &[]);
    let mut client = crate::blocking::block_client(&cluster, &proxy, "INCR counter\r\nBLPOP jobs 0", 1);
    begin_stop(&proxy);
    let replies: Vec<_> = std::iter::from_fn(|| client.read_reply()).collect();
    assert_eq!(replies, ["1", "-TIMEDOUT the proxy is stopping; the command was not applied"]);
    assert!(proxy.wait_for_exit().success());
}

#[test]
fn proxy_outlasts_its_stop_timeout_until_an_unwritten_item_is_stored() {
    static DEAD_LETTER_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (mut proxy, calls) = start_mock_cluster(|call| {
        let commands = String::from_utf8_lossy(call.commands);
        let is_refused = commands.contains("RKV.RETURN")
            || (commands.contains("HSET") && DEAD_LETTER_COUNT.fetch_add(1, Ordering::SeqCst) < 3);
        Some(match call.is_transaction {
            true => b"*1\r\n*2\r\n$6\r\n{jobs}\r\n$1\r\na\r\n".to_vec(),
            false if is_refused => b"-WRONGTYPE the key has another type\r\n".to_vec(),
            false => b":1\r\n".to_vec(),
        })
    });
    let mut client = proxy.connect();
    // The replies exceed the socket buffers. The last command shows that the pop has its reply.
    let echoes = format!("ECHO {}\r\n", "x".repeat(50_000)).repeat(600);
    client.stream.write_all(format!("{echoes}BLPOP {{jobs}} 0\r\nGET last\r\n").as_bytes()).unwrap();
    while !calls.recv_timeout(TIMEOUT).unwrap().0.ends_with(b"last\r\n") {}
    begin_stop(&proxy);
    assert!(!proxy.wait_for_exit().success(), "the client has lacked replies");
    let dead_letter = b"{jobs}:rkv-undelivered\r\n$3\r\n0:0\r\n$1\r\na\r\n";
    assert_eq!(calls.try_iter().filter(|call| call.0.ends_with(dead_letter)).count(), 4);
}

#[test]
fn stopping_proxy_refuses_the_rest_of_a_pipeline_and_answers_all_of_it() {
    let cluster = TestCluster::start_in_memory(Default::default());
    let [mut proxy, other_proxy] = [(); 2].map(|()| Proxy::start(&cluster, &["--threads", "1"]));
    let [mut client, mut idle] = [(); 2].map(|()| proxy.connect());
    idle.assert_replies(&[("PING", "PONG")]);
    client.stream.write_all(b"INCR counter\r\nINCR cou").unwrap();
    assert_eq!(client.read_reply().unwrap(), "1");
    begin_stop(&proxy);
    assert_eq!(idle.read_reply(), None);
    client.stream.write_all(format!("nter\r\n{}", "INCR counter\r\n".repeat(999)).as_bytes()).unwrap();
    let replies: Vec<_> = std::iter::from_fn(|| client.read_reply()).collect();
    assert_eq!(replies, ["-TIMEDOUT the proxy is stopping; the command was not applied"; 1_000]);
    assert!(proxy.wait_for_exit().success());
    other_proxy.connect().assert_replies(&[("GET counter", "1")]);
}

/// After an exit, the next request would get a reset. A library then discards the unread reply, and repeats its write.
#[test]
fn stopping_proxy_outlasts_an_unread_reply() {
    let (mut proxy, _calls) = start_mock_cluster(|_| Some(b"*1\r\n:1\r\n".to_vec()));
    let mut client = proxy.connect();
    let start_time = std::time::Instant::now();
    client.stream.write_all(b"INCR counter\r\n").unwrap();
    client.stream.peek(&mut [0]).unwrap();
    begin_stop(&proxy);
    assert!(proxy.wait_for_exit().success());
    assert!(start_time.elapsed().as_secs() >= 2, "the proxy has exited before its linger timeout");
    assert_eq!(client.read_reply().unwrap(), "1");
}

/// A busy client acknowledges a reply with its next request. If the close waited for that, the request would always fail.
#[test]
fn stopping_proxy_closes_before_the_acknowledgment_of_a_reply_and_exits_after_it() {
    let (mut proxy, _calls) = start_mock_cluster(|_| None);
    let reader = spawn_late_reader(&proxy.address);
    begin_stop(&proxy);
    assert!(proxy.wait_for_exit().success());
    reader.join().unwrap();
}
