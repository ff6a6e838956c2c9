//! Users with a rate limit.

use std::process::Command;
use std::time::{Duration, Instant};

use crate::common::{
    BINARY, Cluster, ClusterSettings, PlainClient, create_memory_directory, disable_failover,
};
use crate::support::Proxy;

#[test]
fn bulk_loads_of_a_limited_user_get_backpressure_and_no_errors() {
    let temporary_directory = create_memory_directory();
    let directory = temporary_directory.path().join("credentials").display().to_string();
    for arguments in [
        vec!["create", &directory, "--plaintext"],
        vec!["add-user", &directory, "loader", "--role", "read-write", "--max-commands-per-second", "1"],
        vec!["set-limits", &directory, "loader", "--max-commands-per-second", "400"],
    ] {
        assert!(Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success());
    }
    let extra_arguments = vec![format!("--credentials={directory}")];
    let settings = ClusterSettings {
        server_count: 3,
        partition_count: 1,
        extra_arguments,
        ..ClusterSettings::default()
    };
    let cluster = Cluster::start(
        BINARY.as_ref(),
        &temporary_directory.path().join("cluster"),
        disable_failover(settings),
    )
    .unwrap();
    let proxy = Proxy::start(
        &cluster,
        &["--sidecar-credentials", &format!("{directory}/clients/loader"), "--reply-timeout=2500"],
    );
    let start_time = Instant::now();
    // A connection that waited for the whole pipelines of the others would get no reply for 3.5 s.
    let loads = [(); 8].map(|()| {
        let mut client = proxy.connect();
        std::thread::spawn(move || client.execute_pipeline(&["SET key value"; 200]))
    });
    loads.into_iter().for_each(|load| assert_eq!(load.join().unwrap(), ["OK"; 200]));
    assert!(start_time.elapsed() >= Duration::from_millis(3_500), "the limit of 400 per second was exceeded");

    let password = std::fs::read_to_string(format!("{directory}/clients/admin/password")).unwrap();
    let statistics = cluster.list_addresses().into_iter().map(|address| {
        let mut client = PlainClient::connect(&address);
        client.assert_replies(&[(&format!("AUTH admin {password}"), "OK")]);
        assert!(!client.execute_command("INFO").contains("cmdstat_"));
        client.execute_command("INFO commandstats")
    });
    let counts = statistics
        .filter_map(|text| text.split_once("cmdstat_set:calls=")?.1.split(',').next()?.parse::<u64>().ok());
    // The proxy sends a batch again that has overtaken its predecessor.
    assert!(counts.sum::<u64>() >= 1_600);
}
