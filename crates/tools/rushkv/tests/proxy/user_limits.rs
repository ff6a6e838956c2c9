//! Users with a rate limit.

use std::io::Write;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::common::{
    BINARY, Cluster, ClusterSettings, PlainClient, TIMEOUT, create_memory_directory, disable_failover,
};
use crate::support::Proxy;

/// Starts a cluster, and a proxy whose user may run 400 commands per second. Also returns the directory of the credentials.
fn start_limited_proxy(reply_timeout_option: &str) -> (Proxy, Cluster, String, tempfile::TempDir) {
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
        &[
            "--sidecar-credentials",
            &format!("{directory}/clients/loader"),
            "--threads=1",
            reply_timeout_option,
        ],
    );
    (proxy, cluster, directory, temporary_directory)
}

#[test]
fn bulk_loads_of_a_limited_user_get_backpressure_and_no_errors() {
    let fixture = start_limited_proxy("--reply-timeout=2500");
    let (proxy, cluster, directory, _) = &fixture;
    let start_time = Instant::now();
    // A connection that waited for the whole pipelines of the others would get no reply for 3.5 s.
    let loads = [(); 8].map(|()| {
        let mut client = proxy.connect();
        client.assert_replies(&[("CLIENT SETINFO LIB-NAME redis-py", "OK")]);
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

#[test]
fn shed_writes_are_not_applied() {
    check_shedding(0);
}

#[test]
fn surge_is_shed_while_other_clients_hold_over_a_quarter_of_the_memory() {
    check_shedding(2);
}

/// Overloads a proxy at which `upload_count` unfinished requests hold 36 MB each.
fn check_shedding(upload_count: usize) {
    const MIN_SHED_COUNT: usize = 100;

    let (fixture, shed_count) = (&start_limited_proxy("--reply-timeout=15000"), &AtomicUsize::new(0));
    let mut uploads: Vec<_> = (0..upload_count).map(|_| fixture.0.connect()).collect();
    for upload in &mut uploads {
        upload.stream.write_all(b"PING\r\n*2\r\n$4\r\nECHO\r\n$18000000\r\nx").unwrap();
        assert_eq!(upload.read_reply().unwrap(), "PONG");
    }
    let deadline = Instant::now() + TIMEOUT;
    std::thread::scope(|scope| {
        for key in ["first", "second"] {
            let mut client = fixture.0.connect();
            let mut stream = client.stream.try_clone().unwrap();
            // The limit is the capacity, so this is an overload on any machine.
            scope.spawn(move || {
                while shed_count.load(Relaxed) < MIN_SHED_COUNT && Instant::now() < deadline {
                    stream
                        .write_all(format!("INCR {key}\r\nEXISTS {key}\r\n").repeat(10).as_bytes())
                        .unwrap();
                    std::thread::sleep(Duration::from_millis(5));
                }
                // A backlog that has not been shed would take minutes.
                match shed_count.load(Relaxed) < MIN_SHED_COUNT {
                    true => stream.shutdown(std::net::Shutdown::Both).unwrap(),
                    false => stream.write_all(b"PING\r\n").unwrap(),
                }
            });
            scope.spawn(move || {
                let mut counter = 0;
                while let Some(reply) = Some(client.read_reply().expect("too few commands were shed"))
                    .filter(|reply| reply != "PONG")
                {
                    if reply.starts_with("-OVERLOADED") {
                        shed_count.fetch_add(1, Relaxed);
                    } else {
                        counter += 1;
                        assert_eq!(reply, counter.to_string());
                    }
                    client.read_reply().unwrap();
                }
                assert_eq!(
                    fixture.0.connect().execute_command(&format!("INCRBY {key} 0")),
                    counter.to_string()
                );
            });
        }
    });
    assert!(shed_count.load(Relaxed) >= MIN_SHED_COUNT);
}
