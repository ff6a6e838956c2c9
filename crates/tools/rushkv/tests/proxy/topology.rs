//! The proxy as a cluster of one shard.

use crate::common::TestCluster;
use crate::support::Proxy;

#[test]
fn proxy_lists_itself_as_the_only_shard() {
    let cluster = TestCluster::start(3);
    let proxies =
        [&[][..], &["--advertise", "proxy.example:6380"]].map(|options| Proxy::start(&cluster, options));
    for (proxy, address) in proxies.iter().zip([&proxies[0].address, "proxy.example:6380"]) {
        let (mut client, (host, port)) = (proxy.connect(), address.split_once(':').unwrap());
        let node_id = client.execute_command("CLUSTER MYID");
        assert_eq!(node_id.len(), 40);
        let slots_reply = format!("[[0 16383 [{host} {port} {node_id} []]]]");
        client.assert_replies(&[
            ("CLUSTER SLOTS", &slots_reply),
            ("CLUSTER KEYSLOT {foo}:bar", "12182"),
            ("CLUSTER KEYSLOT", "-ERR wrong number of arguments"),
            ("CLUSTER FAILOVER", "-ERR unknown subcommand"),
            ("READONLY", "OK"),
            ("READWRITE", "OK"),
            ("ASKING", "OK"),
            ("RESET", "RESET"),
            ("CLUSTER SLOTS", &slots_reply),
        ]);
        assert_eq!(proxy.connect().execute_command("CLUSTER SLOTS"), slots_reply);
        for (command, expected) in [
            ("CLUSTER NODES", format!("{node_id} {address}@0 myself,master - 0 0 0 connected 0-16383")),
            ("CLUSTER SHARDS", format!("[[slots [0 16383] nodes [[id {node_id} ip {host} endpoint {host}")),
            ("CLUSTER INFO", "cluster_state:ok".to_owned()),
        ] {
            let reply = client.execute_command(command);
            assert!(reply.starts_with(&expected), "{command} returned {reply}, expected {expected}");
        }
    }
}
