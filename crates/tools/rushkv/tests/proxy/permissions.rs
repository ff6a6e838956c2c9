//! Pipelines that mix permitted and forbidden commands.

use std::process::Command;
use std::time::Duration;

use crate::common::{BINARY, Cluster, ClusterSettings, Role, wait_until_stopped};
use crate::support::Proxy;

/// Returns the replies to `GET a:K`, `INCR a:K` and a transaction with `INCR b:K`, for 30 slots, while a primary is frozen.
fn execute_pipeline_during_failover(role: &str) -> Vec<String> {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path().join("credentials").display().to_string();
    for arguments in [
        vec!["create", &directory],
        vec!["add-user", &directory, "limited", "--role", role, "--key-prefix", "a:"],
    ] {
        assert!(Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success());
    }
    let extra_arguments = vec![format!("--credentials={directory}")];
    let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
    let cluster =
        Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings).unwrap();
    let proxy = Proxy::start(&cluster, &["--sidecar-credentials", &format!("{directory}/clients/limited")]);
    let mut client = proxy.connect();
    let build_pipeline = |templates: &[&str]| -> Vec<_> {
        (0..30)
            .flat_map(|tag| templates.iter().map(move |text| text.replace('K', &format!("{{{tag}}}"))))
            .collect()
    };
    client.execute_pipeline(&build_pipeline(&["GET a:K"]));
    let names = cluster.list_nodes(Role::Server);
    // With all servers frozen, no failover precedes the first attempts.
    names.iter().for_each(|name| cluster.freeze_node(name).unwrap());
    wait_until_stopped(cluster.get_node(&names[0]).pid);
    let commands = build_pipeline(&["GET a:K", "INCR a:K", "MULTI", "INCR a:K", "INCR b:K", "EXEC"]);
    let execution = std::thread::spawn(move || client.execute_pipeline(&commands));
    std::thread::sleep(Duration::from_millis(300));
    names[1..].iter().for_each(|name| cluster.resume_node(name).unwrap());
    execution.join().unwrap()
}

#[test]
fn permitted_commands_before_a_forbidden_one_succeed_after_a_failover() {
    for replies in execute_pipeline_during_failover("read-write").chunks(6) {
        assert_eq!(replies[..2], ["nil", "1"]);
        assert!(replies[5].starts_with('-') && replies[5].contains("NOPERM"), "{replies:?}");
    }
}

#[test]
fn read_of_a_read_only_user_does_not_get_the_refusal_of_a_write_after_a_failover() {
    for replies in execute_pipeline_during_failover("read-only").chunks(6) {
        assert!(replies[0] == "nil" || replies[0].starts_with("-TIMEDOUT "), "{replies:?}");
    }
}
