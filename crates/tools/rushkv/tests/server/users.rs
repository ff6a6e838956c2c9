//! Authentication, roles and key prefixes.

use std::io::Write;
use std::process::Command;

use anyhow::ensure;

use crate::common::{
    BINARY, Cluster, PlainClient, TIMEOUT, create_memory_directory, disable_failover, wait_until,
};
use crate::{create_single_partition_settings, parse_redirect};

fn create_credentials(directory: &str) {
    for arguments in [
        vec!["create", directory, "--plaintext"],
        vec!["add-user", directory, "inbox", "--role", "read-write", "--key-prefix", "{u}:inbox"],
        vec!["add-user", directory, "next-inbox", "--role", "read-write", "--key-prefix", "{u}:inbox"],
        vec!["add-user", directory, "reader", "--role", "read-only"],
    ] {
        assert!(Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success());
    }
}

/// Requires that a restricted user's cursor differs from the position of the second of two keys, and continues there.
fn assert_cursors_are_masked(connect_user: impl Fn(&str) -> PlainClient) {
    let fetch_cursor = |user: &str, command: &str| {
        let reply = connect_user(user).execute_command(command);
        reply[1..].split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let position = fetch_cursor("admin", "RKV.PARTITION 0 SCAN 0 COUNT 1");
    for command in ["SCAN 0 COUNT 1", "RKV.PARTITION 0 SCAN 0 COUNT 1"] {
        // A cursor must survive a change of credentials.
        for cursor in ["inbox", "next-inbox"].map(|user| fetch_cursor(user, command)) {
            assert!(position != 0 && cursor as u32 != position as u32, "{command}");
            let next_command = command.replace("SCAN 0", &format!("SCAN {cursor}"));
            let replies = connect_user("inbox").execute_pipeline(&[command, &next_command]);
            assert!(replies[1].starts_with("[0 "), "the second page is {}, expected the last", replies[1]);
            assert_eq!(replies.concat().matches("{u}:inbox").count(), 1, "{replies:?}");
        }
    }
}

/// Requires that the scripts which another server forwards keep the key prefix of their user. Returns the address of the primary.
fn check_forwarded_scripts(addresses: &[String], connect_user: impl Fn(&str) -> PlainClient) -> String {
    let reply = connect_user(&addresses[0]).execute_command("GET {u}:inbox");
    let primary = parse_redirect(&reply).unwrap_or(&addresses[0]);
    connect_user(addresses.iter().find(|&address| address != primary).unwrap()).assert_replies(&[
        (r#"EVAL "return redis.call('EXISTS', '{u}:inbox')" 1 {u}:inbox"#, "0"),
        (r#"EVAL "return redis.call('EXISTS', '{u}:secret')" 1 {u}:inbox"#, "-NOPERM"),
    ]);
    primary.to_owned()
}

#[test]
fn connection_of_a_feed_keeps_its_user() {
    let temporary_directory = create_memory_directory();
    let directory = temporary_directory.path().join("credentials").display().to_string();
    create_credentials(&directory);
    let settings = create_single_partition_settings(&[&format!("--credentials={directory}")]);
    let cluster =
        Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings).unwrap();
    let mut command = cluster.create_tool_command("admin");
    command.arg(format!("--credentials={directory}/clients/admin")).args(["changes", "enable"]);
    assert!(command.output().unwrap().status.success());
    let format_login = |user: &str| {
        let password = std::fs::read_to_string(format!("{directory}/clients/{user}/password")).unwrap();
        format!("AUTH {user} {}", password.trim())
    };
    let mut client = PlainClient::connect(&cluster.list_addresses()[0]);
    client.assert_replies(&[(&format_login("reader"), "OK")]);
    let require_feed = || {
        ensure!(!client.execute_command(r#"RKV.CHANGES "\x01\x00\x00""#).starts_with('-'), "the feed is off");
        Ok(())
    };
    wait_until(TIMEOUT, require_feed).unwrap();
    client.assert_replies(&[(&format_login("inbox"), "-ERR"), ("RESET", "RESET")]);
    assert_eq!(client.read_reply(), None);
}

#[test]
fn user_is_removed_beside_an_invalid_certificate_and_the_status_names_the_server_that_differs() {
    let temporary_directory = create_memory_directory();
    let directory = temporary_directory.path().join("credentials");
    let run_credentials = |subcommand: &str, arguments: &[&str]| {
        let mut command = Command::new(BINARY);
        assert!(
            command
                .args(["credentials", subcommand])
                .arg(&directory)
                .args(arguments)
                .output()
                .unwrap()
                .status
                .success()
        );
    };
    run_credentials("create", &[]);
    let former_users = std::fs::read(directory.join("node/users.toml")).unwrap();
    run_credentials("add-user", &["removed", "--role", "read-only"]);
    let settings = create_single_partition_settings(&[&format!("--credentials={}", directory.display())]);
    let cluster =
        Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings).unwrap();
    std::fs::write(directory.join("node/users.toml"), former_users).unwrap();
    std::fs::write(directory.join("node/node.pem"), "invalid").unwrap();
    let server = cluster.get_node("server-0");
    // SAFETY: the process belongs to this test.
    assert_eq!(unsafe { libc::kill(server.pid as i32, libc::SIGHUP) }, 0);
    let require_warning = || {
        let mut command = cluster.create_tool_command("admin");
        let output =
            command.arg("--credentials").arg(directory.join("clients/admin")).arg("status").output()?;
        let text = String::from_utf8(output.stdout)?;
        ensure!(text.contains(&format!("the users of {} differ", server.address)), "{text}");
        Ok(())
    };
    wait_until(TIMEOUT, require_warning).unwrap();
}

#[test]
fn users_get_only_their_role_and_their_keys() {
    let temporary_directory = create_memory_directory();
    let directory = temporary_directory.path().join("credentials").display().to_string();
    create_credentials(&directory);
    let settings =
        disable_failover(create_single_partition_settings(&[&format!("--credentials={directory}")]));
    let cluster =
        Cluster::start(BINARY.as_ref(), &temporary_directory.path().join("cluster"), settings).unwrap();
    let read_password = |user: &str| {
        std::fs::read_to_string(format!("{directory}/clients/{user}/password")).unwrap().trim().to_owned()
    };
    let connect_user = |address: &str, user: &str| {
        let mut client = PlainClient::connect(address);
        client.assert_replies(&[(&format!("AUTH {user} {}", read_password(user)), "OK")]);
        client
    };
    let addresses = cluster.list_addresses();
    let primary = &check_forwarded_scripts(&addresses, |address| connect_user(address, "inbox"));

    let mut client = PlainClient::connect(primary);
    client.assert_replies(&[
        ("GET key", "-NOAUTH"),
        ("CLUSTER SLOTS", "-NOAUTH"),
        ("RKV.NATIVE 1", "-NOAUTH"),
        ("HELLO 3", "-NOAUTH"),
        ("AUTH admin incorrect", "-WRONGPASS"),
        (&format!("AUTH admin {}", read_password("reader")), "-WRONGPASS"),
    ]);
    write!(client.stream, "*2\r\n$4\r\nAUTH\r\n$5000\r\n{}\r\n", "x".repeat(5000)).unwrap();
    assert!(client.read_reply().unwrap().contains("exceeds the limit of 4096 bytes"));
    assert!(
        client
            .execute_command(&format!("HELLO 2 AUTH default {}", read_password("default")))
            .contains("cluster")
    );
    client.assert_replies(&[("SET {u}:secret 1", "OK"), ("RESET", "RESET"), ("GET {u}:secret", "-NOAUTH")]);

    connect_user(primary, "reader").assert_replies(&[
        ("GET {u}:secret", "1"),
        ("DEL {u}:secret", "-NOPERM"),
        (r#"EVAL_RO "return redis.call('GET', KEYS[1])" 1 {u}:secret"#, "1"),
        (r#"EVAL "redis.call('DEL', KEYS[1])" 1 {u}:secret"#, "-NOPERM"),
        ("SCRIPT FLUSH", "-NOPERM"),
        ("RKV.ONCE {u}:secret id DEL {u}:secret", "-NOPERM"),
    ]);
    connect_user(primary, "inbox").assert_replies(&[
        ("SET {u}:inbox 1", "OK"),
        (r#"EVAL "return redis.call('GET', '{u}:secret')" 1 {u}:inbox"#, "-NOPERM"),
        (r#"EVAL "for _ = 1, 1e6 do end return redis.call('GET', '{u}:secret')" 1 {u}:inbox"#, "-NOPERM"),
        ("MGET {u}:inbox {u}:secret", "-NOPERM"),
        ("RENAME {u}:inbox {u}:secret", "-NOPERM"),
        ("RKV.IFVERSION {u}:inbox 0 GET {u}:secret", "-NOPERM"),
        ("WATCH {u}:secret", "-NOPERM"),
        ("KEYS *", "[{u}:inbox]"),
        ("RKV.PARTITION 0 SCAN 0", "[0 [{u}:inbox]]"),
        ("MULTI", "OK"),
        ("GET {u}:secret", "-NOPERM"),
        ("EXEC", "-EXECABORT"),
    ]);
    assert_cursors_are_masked(|user| connect_user(primary, user));
    let admin_commands = [
        "FLUSHALL",
        "RKV.PARTITION 0 FLUSHALL",
        "RKV.ADMIN {}",
        "RKV.VERIFY 0",
        "RKV.HOT KEYS",
        "SLOWLOG GET",
        "CLIENT LIST",
        "CLIENT KILL ID 1",
    ];
    connect_user(primary, "default").assert_replies(&admin_commands.map(|command| (command, "-NOPERM")));
    let steps = [("RKV.DBSIZE", "2"), ("FLUSHALL", "OK"), ("RKV.DBSIZE", "0")];
    connect_user(primary, "admin").assert_replies(&steps);
}
