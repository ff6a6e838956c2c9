//! Faults and limits of the cluster: the server at `--address` dies or is replaced, or a key exceeds the cache.

use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use libc::SIGINT;

use crate::READY;
use crate::common::{BINARY, ClusterSettings, TestCluster};
use crate::proxy::Proxy;
use crate::support::{Importer, Valkey, assert_identical};

/// Returns an address whose new connections reach the current value of `destination`.
fn start_forwarder(destination: Arc<Mutex<String>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&*destination.lock().unwrap()) else { continue };
            let directions = [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)];
            for (mut input, mut output) in directions {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut input, &mut output);
                    output.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
    address
}

#[test]
fn stays_with_its_cluster_when_another_takes_the_address() {
    let (mut cluster, other_cluster, source) =
        (TestCluster::start(4), TestCluster::start(3), Valkey::start(""));
    let other_proxy = Proxy::start(&other_cluster, &[]);
    other_proxy.connect().assert_replies(&[("SET key foreign", "OK"), ("SET extra foreign", "OK")]);
    source.run_script("SET key 1");
    let destination = Arc::new(Mutex::new(cluster.get_node("server-0").address.clone()));
    let mut command = Command::new(BINARY);
    command.args([
        "import",
        "--address",
        &start_forwarder(destination.clone()),
        "--source",
        &source.get_address(),
    ]);
    let importer = Importer::spawn_command(&cluster, command);
    importer.wait_for_output(READY);

    *destination.lock().unwrap() = other_cluster.get_node("server-0").address.clone();
    cluster.kill_nodes(&["server-0"]).unwrap();
    source.run_script("INCR key");
    importer.send_signal(SIGINT);
    importer.assert_exit(0, &["imported and verified"]);
    assert_identical(&cluster, &[source], 1);
    other_proxy.connect().assert_replies(&[("GET key", "foreign"), ("GET extra", "foreign")]);
}

#[test]
fn copies_a_list_whose_middle_exceeds_the_cache_unless_it_differs() {
    for has_foreign_write in [false, true] {
        let extra_arguments = ["--memory", "128MiB"].map(str::to_owned).to_vec();
        let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
        let (cluster, source) = (TestCluster::start_with_settings(settings), Valkey::start(""));
        source.run_script(
            "RPUSH list first removed\n\
             EVAL \"for i = 1, 12000 do redis.call('RPUSH', 'list', i .. string.rep('x', 10000)) end\" 0\n\
             RPUSH list last",
        );
        let importer = Importer::start(&cluster, &["--source", &source.get_address()]);
        importer.wait_for_output(READY);
        source.run_script("LREM list 1 removed");
        let proxy = Proxy::start(&cluster, &[]);
        if has_foreign_write {
            proxy.connect().assert_replies(&[("LSET list -1 foreign", "OK")]);
        }
        importer.send_signal(SIGINT);
        let (expected_code, expected_text, last_item) = if has_foreign_write {
            (1, "the cluster differs", "foreign")
        } else {
            (0, "imported and verified", "last")
        };
        importer.assert_exit(expected_code, &[expected_text]);
        proxy.connect().assert_replies(&[("LLEN list", "12002"), ("LINDEX list -1", last_item)]);
    }
}
