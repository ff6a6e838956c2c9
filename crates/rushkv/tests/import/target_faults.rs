//! An import stays with its cluster when the server at `--address` dies or is replaced.

use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use libc::SIGINT;

use crate::READY;
use crate::common::{BINARY, TestCluster};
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
