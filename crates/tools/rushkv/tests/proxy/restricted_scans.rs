//! Scans of a user with a key prefix, whose cursors are tokens. All keys are in one slot.

use std::collections::BTreeSet;
use std::process::Command;

use tempfile::TempDir;

use crate::common::{
    BINARY, Cluster, ClusterSettings, PlainClient, Role, create_memory_directory, parse_redirect,
};
use crate::fetch_page;
use crate::support::Proxy;

const KEY_COUNT: usize = 300;

struct Fixture {
    proxy: Proxy,
    cluster: Cluster,
    directory: TempDir,
}

impl Fixture {
    fn start_cluster(server_count: u16) -> Self {
        let directory = create_memory_directory();
        let credentials = directory.path().join("credentials").display().to_string();
        for arguments in [
            vec!["create", &credentials, "--plaintext"],
            vec!["add-user", &credentials, "limited", "--role", "read-write", "--key-prefix", "key:"],
        ] {
            assert!(
                Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success()
            );
        }
        let extra_arguments = vec![format!("--credentials={credentials}")];
        let settings = ClusterSettings {
            server_count,
            partition_count: 1,
            extra_arguments,
            ..ClusterSettings::default()
        };
        let cluster = Cluster::start(BINARY.as_ref(), &directory.path().join("cluster"), settings).unwrap();
        let proxy =
            Proxy::start(&cluster, &["--sidecar-credentials", &format!("{credentials}/clients/limited")]);
        let commands: Vec<_> = (0..KEY_COUNT).map(|index| format!("SET key:{{a}}{index} 1")).collect();
        assert_eq!(proxy.connect().execute_pipeline(&commands), ["OK"; KEY_COUNT]);
        Self { proxy, cluster, directory }
    }

    fn connect_server(&self, address: &str) -> PlainClient {
        let password =
            std::fs::read_to_string(self.directory.path().join("credentials/clients/limited/password"))
                .unwrap();
        let mut client = PlainClient::connect(address);
        client.assert_replies(&[(&format!("AUTH limited {}", password.trim()), "OK")]);
        client
    }
}

/// Continues a scan from `cursor` at each of `clients` in turn. Requires all keys, and returns the number of duplicates.
fn finish_scan(clients: &mut [PlainClient], (mut cursor, mut keys): (String, Vec<String>)) -> usize {
    for page_index in 0..KEY_COUNT {
        let page = fetch_page(&mut clients[page_index % clients.len()], &cursor);
        cursor = page.0;
        keys.extend(page.1);
        if cursor == "0" {
            assert_eq!(BTreeSet::from_iter(&keys).len(), KEY_COUNT, "the scan skipped keys");
            return keys.len() - KEY_COUNT;
        }
    }
    panic!("the scan did not end after {KEY_COUNT} pages");
}

#[test]
fn scan_skips_no_key_after_a_change_of_the_peer_secret() {
    let mut fixture = Fixture::start_cluster(3);
    let mut client = fixture.proxy.connect();
    let first_page = fetch_page(&mut client, "0");
    let names = [Role::Manager, Role::Server].map(|role| fixture.cluster.list_nodes(role)).concat();
    let names: Vec<_> = names.iter().map(String::as_str).collect();
    fixture.cluster.kill_nodes(&names).unwrap();
    std::fs::write(fixture.directory.path().join("credentials/node/peer.secret"), "5a".repeat(32)).unwrap();
    fixture.cluster.restart_nodes(&names).unwrap();
    finish_scan(&mut [client], first_page);
}

#[test]
fn scan_returns_no_key_twice_after_a_failover() {
    let mut fixture = Fixture::start_cluster(3);
    let mut client = fixture.proxy.connect();
    let first_page = fetch_page(&mut client, "0");
    // The backups confirm this read after they have received the token.
    client.assert_replies(&[("GET key:{a}0", "1")]);
    let addresses = fixture.cluster.list_addresses();
    let reply = fixture.connect_server(&addresses[0]).execute_command("GET key:{a}0");
    let primary = parse_redirect(&reply).unwrap_or(&addresses[0]);
    let primary_index = addresses.iter().position(|address| address == primary).unwrap();
    fixture.cluster.kill_nodes(&[&format!("server-{primary_index}")]).unwrap();
    assert_eq!(finish_scan(&mut [client], first_page), 0);
}

#[test]
fn scan_ends_if_its_pages_alternate_between_replica_ports() {
    let fixture = Fixture::start_cluster(5);
    let connect_replica_port = |address: &String| {
        let (host, port) = address.split_once(':').unwrap();
        fixture.connect_server(&format!("{host}:{}", port.parse::<u16>().unwrap() + 150))
    };
    let mut clients: Vec<_> = fixture.cluster.list_addresses().iter().map(connect_replica_port).collect();
    finish_scan(&mut clients, ("0".to_owned(), Vec::new()));
}

#[test]
fn random_key_is_not_limited_to_the_first_page_of_a_slot() {
    let fixture = Fixture::start_cluster(3);
    let keys = BTreeSet::from_iter(fixture.proxy.connect().execute_pipeline(&["RANDOMKEY"; KEY_COUNT]));
    assert!(keys.len() > KEY_COUNT / 3, "RANDOMKEY returned only {keys:?}");
}
