//! Tests of what an operator does: options, configuration files, credentials and `rushkv dev`.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use common::{BINARY, Cluster, ClusterSettings, TIMEOUT, TestCluster, wait_until};
use rushkv_client::{ClientConfig, ConnectionPool};
use rushkv_resp::Reply;

/// Runs `rushkv` in `directory`, and returns its standard output if it succeeds, else its standard error.
fn run_rushkv(directory: &Path, arguments: &str) -> Result<String, String> {
    let output = Command::new(BINARY).args(arguments.split(' ')).current_dir(directory).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

fn assert_refused(directory: &Path, arguments: &str, expected: &str) {
    let error = run_rushkv(directory, arguments).unwrap_err();
    assert!(error.contains(expected), "`rushkv {arguments}` printed {error:?}, expected {expected:?}");
}

#[test]
fn invalid_options_are_refused_before_anything_is_created() {
    let directory = tempfile::tempdir().unwrap();
    let server = "server --data-dir data --managers 127.0.0.1:3";
    let loopback = "--listen 127.0.0.1:1 --peer-listen 127.0.0.1:2";
    for (options, expected) in [
        ("--listen 0.0.0.0:1 --advertise localhost:1 --peer-listen 127.0.0.1:2", "requires authentication"),
        (
            "--listen 127.0.0.1:1 --peer-listen [::]:2 --peer-advertise localhost:2 --plaintext",
            "requires authentication",
        ),
        ("--listen 0.0.0.0:1 --peer-listen 127.0.0.1:2", "set --advertise"),
        ("--listen 7000 --peer-listen 127.0.0.1:2", "expected HOST:PORT"),
        (&format!("{loopback} --memory 1MiB"), "expected at least 128MiB"),
        (&format!("{loopback} --min-eviction-timeout 9000"), "exceeds max-eviction-timeout"),
        (&format!("{loopback} --reply-timeout 350"), "reply-timeout 350ms is below 500ms"),
        (&format!("{loopback} --log-level verbose"), "the level is \"verbose\", expected"),
        (&format!("{loopback} --min-copy-rate 1GiB/s"), "min-copy-rate 1.0 GiB exceeds max-copy-rate"),
        (&format!("{loopback} --managers 127.0.0.1:3"), "managers lists 127.0.0.1:3 twice"),
        (&format!("{loopback} --credentials absent"), "absent/users.toml"),
    ] {
        assert_refused(directory.path(), &format!("{server} {options}"), expected);
    }
    let manager = "manager --data-dir data --managers 127.0.0.1:3";
    assert_refused(directory.path(), &format!("{manager} --listen 127.0.0.1:1"), "must include this manager");
    assert_refused(
        directory.path(),
        &format!("{manager} --listen 0.0.0.0:3 --advertise 127.0.0.1:3"),
        "requires authentication",
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn configuration_errors_name_the_key() {
    let directory = tempfile::tempdir().unwrap();
    for (text, expected) in [
        ("memroy = '1GiB'", "unknown key `memroy`"),
        ("memory = '1 parsec'", "key `memory`: invalid value '1 parsec'"),
        ("managers = [7900]", "key `managers`: expected an array of strings"),
        ("plaintext = 'yes'", "key `plaintext`: expected true or false"),
        ("log-format = 'xml'", "key `log-format`: invalid value 'xml'"),
        (
            "max-copy-rate = 128",
            "key `max-copy-rate`: invalid value '128' for '--max-copy-rate <SIZE>': that is 128 bytes",
        ),
        ("data-dir = '~/rushkv'", "a leading `~` is not expanded"),
        ("credentials = '$HOME/node'", "a leading `$` is not expanded"),
        ("max-clients = 0", "key `max-clients`: invalid value '0'"),
        ("\u{feff}zone = 'a'\r\nmemroy = '1GiB'\r\n", "unknown key `memroy`"),
        ("listen = ", "line 1"),
        ("listen = '127.0.0.1:1'", "--data-dir"),
    ] {
        fs::write(directory.path().join("node.toml"), text).unwrap();
        assert_refused(directory.path(), "server --config node.toml", expected);
    }
}

#[test]
fn example_configurations_are_valid_and_the_command_line_overrides_them() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    assert_refused(&repository, "server --config deploy/server.toml --memory 4096", "memory is 4096 bytes");
    let arguments = "manager --listen 127.0.0.1:1 --config deploy/manager.toml --managers 127.0.0.1:2";
    assert_refused(
        &repository,
        arguments,
        "--managers 127.0.0.1:2 must include this manager's address manager-1.",
    );
}

#[test]
fn systemd_unit_restarts_a_failed_node_without_a_limit() {
    let (unit, service) = include_str!("../../../../deploy/rushkv@.service").split_once("[Service]").unwrap();
    assert!(unit.lines().any(|line| line == "StartLimitIntervalSec=0"));
    assert!(service.lines().any(|line| line == "Restart=on-failure"));
}

#[test]
fn credentials_are_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let read_file = |name: &str| fs::read_to_string(directory.path().join("secrets").join(name)).unwrap();
    let mut output = run_rushkv(directory.path(), "credentials create secrets").unwrap();
    output += &run_rushkv(directory.path(), "credentials add-user secrets reader --role read-only").unwrap();
    for name in ["node/peer.secret", "node/node.key", "clients/admin/password", "clients/reader/password"] {
        let mode = fs::metadata(directory.path().join("secrets").join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name}");
        let secret = read_file(name);
        assert!(
            !output.contains(secret.trim()) && !read_file("node/users.toml").contains(secret.trim()),
            "{name}"
        );
    }
    assert_refused(directory.path(), "credentials create secrets", "already exists");
    assert_refused(directory.path(), "credentials add-user secrets admin --role admin", "already exists");
    assert_refused(
        directory.path(),
        "credentials add-user secrets a/b --role admin",
        "expected only letters",
    );
    fs::write(directory.path().join("secrets/node/users.toml"), "version = 1\nusers = []").unwrap();
    let server =
        "server --data-dir data --managers 127.0.0.1:3 --listen 127.0.0.1:1 --peer-listen 127.0.0.1:2";
    assert_refused(directory.path(), &format!("{server} --credentials secrets/node"), "it lists no users");
}

#[test]
fn concurrent_additions_keep_every_user() {
    let directory = tempfile::tempdir().unwrap();
    run_rushkv(directory.path(), "credentials create secrets --plaintext").unwrap();
    std::thread::scope(|scope| {
        for index in 0..20 {
            let (path, arguments) =
                (directory.path(), format!("credentials add-user secrets user{index} --role read-only"));
            scope.spawn(move || run_rushkv(path, &arguments).unwrap());
        }
    });
    let text = fs::read_to_string(directory.path().join("secrets/node/users.toml")).unwrap();
    assert_eq!(text.matches("name = \"user").count(), 20, "{text}");
}

#[test]
fn node_refuses_a_certificate_of_another_authority() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_rushkv(path, "credentials create secrets").unwrap();
    run_rushkv(path, "credentials create other").unwrap();
    fs::copy(path.join("other/node/ca.pem"), path.join("secrets/node/ca.pem")).unwrap();
    // A node that accepts the certificate fails at its data directory, instead of running without end.
    fs::write(path.join("data"), "").unwrap();
    for command in ["server --listen 127.0.0.1:1 --peer-listen 127.0.0.1:2", "manager --listen 127.0.0.1:3"] {
        let arguments =
            format!("{command} --managers 127.0.0.1:3 --data-dir data --credentials secrets/node");
        assert_refused(path, &arguments, "node.pem is not valid under ca.pem");
    }
}

#[test]
fn damaged_users_file_grants_no_further_access() {
    let directory = tempfile::tempdir().unwrap();
    let add_user = "credentials add-user secrets tenant --role read-write --key-prefix";
    run_rushkv(directory.path(), "credentials create secrets --plaintext").unwrap();
    assert_refused(directory.path(), &format!("{add_user}="), "--key-prefix");
    run_rushkv(directory.path(), &format!("{add_user}=tenant:")).unwrap();
    let path = directory.path().join("secrets/node/users.toml");
    let text = fs::read_to_string(&path).unwrap();
    let entry_offset = text.rfind("[[users]]").unwrap();
    let assert_file_refused = |contents: &str, expected: &str| {
        fs::write(&path, contents).unwrap();
        assert_refused(directory.path(), "credentials add-user secrets other --role admin", expected);
    };
    for (offset, _) in text[entry_offset..].trim_end().match_indices('\n') {
        assert_file_refused(&text[..=entry_offset + offset], "missing field");
    }
    assert_file_refused(&(text.clone() + &text[entry_offset..]), "lists the user tenant twice");
}

#[test]
fn reload_signal_does_not_end_a_starting_server() {
    let directory = tempfile::tempdir().unwrap();
    run_rushkv(directory.path(), "credentials create secrets --plaintext").unwrap();
    // The server blocks on this FIFO at the start, before it has opened anything else.
    let users_path = directory.path().join("secrets/node/users.toml");
    fs::remove_file(&users_path).unwrap();
    assert!(Command::new("mkfifo").arg(&users_path).status().unwrap().success());
    let arguments = "server --data-dir data --managers 127.0.0.1:3 --listen 127.0.0.1:1 --peer-listen 127.0.0.1:2 \
                     --credentials secrets/node --plaintext";
    let mut command = Command::new(BINARY);
    command.current_dir(directory.path()).args(arguments.split_whitespace()).stderr(Stdio::null());
    let mut server = command.spawn().unwrap();
    let fifo = fs::File::options().write(true).open(&users_path).unwrap();
    // SAFETY: The process is a child that has not been reaped.
    assert_eq!(unsafe { libc::kill(server.id() as i32, libc::SIGHUP) }, 0);
    drop(fifo);
    assert_eq!(server.wait().unwrap().code(), Some(1), "expected the refusal of the empty file");
}

#[test]
fn failed_output_aborts_no_command() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |name: &str, create_output: &dyn Fn() -> Stdio| {
        let mut command = Command::new(BINARY);
        command.current_dir(directory.path()).args(["credentials", "create", name, "--plaintext"]);
        command.stdout(create_output()).stderr(create_output()).status().unwrap().code()
    };
    let create_closed_pipe = || std::io::pipe().unwrap().1.into();
    assert_eq!(run_command("first", &create_closed_pipe), Some(0));
    assert_eq!(run_command("first", &create_closed_pipe), Some(1), "the directory exists");
    assert_eq!(run_command("second", &|| fs::File::create("/dev/full").unwrap().into()), Some(1));
    assert!(directory.path().join("second/clients/default/password").exists());
}

/// Runs a command on its key's primary, as the user whose client directory is `credentials`.
fn execute_command(
    address: &str,
    credentials: Option<&Path>,
    arguments: &[&[u8]],
) -> std::io::Result<Reply<'static>> {
    let mut config = ClientConfig::new(vec![address.to_owned()]);
    credentials.map(|directory| config.load_credentials(directory)).transpose()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { ConnectionPool::new(config).execute_on_primary(address, arguments).await })
}

#[test]
fn secured_cluster_serves_only_its_users() {
    for create_option in ["--names=localhost", "--plaintext"] {
        let directory = tempfile::tempdir().unwrap();
        for name in ["secrets", "foreign"] {
            run_rushkv(directory.path(), &format!("credentials create {name} {create_option}")).unwrap();
        }
        run_rushkv(directory.path(), "credentials add-user secrets reader --role read-only").unwrap();
        let extra_arguments = vec![format!("--credentials={}", directory.path().join("secrets").display())];
        let settings = ClusterSettings { server_count: 3, extra_arguments, ..ClusterSettings::default() };
        let cluster = Cluster::start(Path::new(BINARY), &directory.path().join("cluster"), settings).unwrap();
        let address = &cluster.get_node("server-0").address;
        let execute_as = |user: &str, arguments: &[&[u8]]| {
            execute_command(address, Some(&directory.path().join(user)), arguments)
        };
        let is_refused = |result| matches!(result, Err(_) | Ok(Reply::Error(_)));

        let value: Vec<u8> = (0..4 << 20).map(|index: u32| (index % 251) as u8).collect();
        assert!(matches!(
            execute_as("secrets/clients/default", &[b"SET", b"key", &value]),
            Ok(Reply::Simple(_))
        ));
        assert!(is_refused(execute_as("secrets/clients/reader", &[b"DEL", b"key"])));
        assert!(is_refused(execute_as("foreign/clients/admin", &[b"DEL", b"key"])));
        assert!(is_refused(execute_command(address, None, &[b"DEL", b"key"])));
        assert!(
            execute_as("secrets/clients/reader", &[b"GET", b"key"]).unwrap() == Reply::Bulk(value.into())
        );
        let admin = format!("admin --address {address} --credentials secrets/clients");
        assert_refused(directory.path(), &format!("{admin}/default status"), "NOPERM");
        run_rushkv(directory.path(), &format!("{admin}/admin verify")).unwrap();
    }
}

/// Stops the `dev` process of `cluster`, and waits until it has released its directory.
fn stop_dev(cluster: &TestCluster) {
    let directory = cluster.get_directory();
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.get_node("server-0").pid)).unwrap();
    let supervisor_pid =
        status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().parse().unwrap();
    // SAFETY: `kill` has no memory effects, and the process is the `dev` that this test started.
    assert_eq!(unsafe { libc::kill(supervisor_pid, libc::SIGTERM) }, 0);
    wait_until(TIMEOUT, || rushkv_runtime::DataDirectory::open(directory, "dev")).unwrap();
}

#[test]
fn dev_holds_its_directory_and_reopens_it_with_the_same_layout() {
    let cluster = TestCluster::start(3);
    let address = cluster.get_node("server-0").address.clone();
    assert!(matches!(execute_command(&address, None, &[b"SET", b"key", b"value"]), Ok(Reply::Simple(_))));
    let directory = cluster.get_directory();
    assert_refused(directory, "dev --data-dir .", "in use by another process");

    stop_dev(&cluster);
    assert!(std::net::TcpStream::connect(&address).is_err(), "a child outlived `dev`");
    assert_refused(directory, "dev --data-dir . --partitions 64", "holds a cluster with --partitions 32");
    let mut supervisor = Command::new(BINARY).args(["dev", "--data-dir"]).arg(directory).spawn().unwrap();
    let reply = wait_until(TIMEOUT, || {
        fs::metadata(directory.join("cluster.json"))?;
        Ok(execute_command(&address, None, &[b"GET", b"key"])?)
    });
    supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
    assert_eq!(reply.unwrap(), Reply::Bulk(b"value"[..].into()));
    wait_until(TIMEOUT, || {
        std::net::TcpStream::connect(&address).err().ok_or(anyhow::anyhow!("a child outlived `dev`"))
    })
    .unwrap();
}

#[test]
fn dev_starts_again_after_the_removal_of_a_server() {
    let cluster = TestCluster::start(4);
    let (address, directory) = (cluster.get_node("server-3").address.clone(), cluster.get_directory());
    cluster.run_admin(&["drain", &address]).unwrap();
    cluster.run_admin(&["remove", &address]).unwrap();
    stop_dev(&cluster);
    fs::remove_file(directory.join("cluster.json")).unwrap();
    let mut supervisor = Command::new(BINARY).args(["dev", "--data-dir"]).arg(directory).spawn().unwrap();
    let exit_status = wait_until(TIMEOUT, || match supervisor.try_wait()? {
        None => Ok(fs::metadata(directory.join("cluster.json")).map(|_| None)?),
        status => Ok(status),
    });
    supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
    assert_eq!(exit_status.unwrap(), None);
}
