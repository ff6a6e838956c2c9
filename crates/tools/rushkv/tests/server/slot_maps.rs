//! Requests for the slot map from clients that are slow to read it.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::common::{ClusterSettings, PlainClient, TIMEOUT, TestCluster};
use crate::fetch_info_field;

#[test]
fn unsent_slot_maps_do_not_fill_the_client_buffers() {
    let settings = ClusterSettings { server_count: 4, partition_count: 128, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    let address = cluster.list_addresses().remove(0);
    let mut streams = [(); 4].map(|()| TcpStream::connect(&address).unwrap());
    let requests = "CLUSTER SLOTS\r\n".repeat(1_000) + "QUIT\r\n";
    streams.iter_mut().for_each(|stream| stream.write_all(requests.as_bytes()).unwrap());
    let mut client = PlainClient::connect(&address);
    for _ in 0..200 {
        let buffer_bytes = fetch_info_field(&mut client, "client_buffer_bytes");
        assert!(buffer_bytes < 1 << 20, "client_buffer_bytes is {buffer_bytes}");
    }
    for mut stream in streams {
        let mut replies = Vec::new();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.read_to_end(&mut replies).unwrap();
        assert!(replies.ends_with(b"+OK\r\n"), "the replies are incomplete");
        assert!(replies.len() > 16 << 20, "{} bytes of replies may fit the socket buffers", replies.len());
    }
}
