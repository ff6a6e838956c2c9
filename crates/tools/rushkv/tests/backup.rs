//! `admin backup` and `admin restore` against real clusters.

mod common;

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use common::adjustable_clock::{restart_with_adjustable_clock, start_with_adjustable_clock};
use common::{BINARY, ClusterSettings, PlainClient, Process, Role, TIMEOUT, TestCluster, wait_until};
use rushkv_client::{Client, ClientConfig, Transaction};
use rushkv_resp::{Reply, encode_request};
use rushkv_types::{compute_slot, get_partition};
use rustix::process::{Pid, Signal, kill_process};
use tokio::runtime::Runtime;

const FUTURE_TIME: &str = "4102444800123";
const INBOX: &str = "{user}:inbox";
const UNREAD: &str = "{user}:unread";

/// A cluster with a blocking native client.
struct Database {
    client: Client,
    runtime: Runtime,
    cluster: TestCluster,
}

impl Database {
    fn start(server_count: u16, partition_count: u32) -> Self {
        let settings = ClusterSettings { server_count, partition_count, ..ClusterSettings::default() };
        let (cluster, runtime) = (TestCluster::start_with_settings(settings), Runtime::new().unwrap());
        let client = runtime.block_on(async { Client::new(ClientConfig::new(cluster.list_addresses())) });
        Self { client, runtime, cluster }
    }

    fn execute_command(&self, arguments: &[impl AsRef<[u8]>]) -> Reply<'static> {
        self.runtime.block_on(self.client.execute_command(arguments)).unwrap().reply
    }

    /// Returns the type, the expiry time and the contents of `key`.
    fn read_key(&self, key: &[u8]) -> [Reply<'static>; 3] {
        let object_type = self.execute_command(&[b"TYPE", key]);
        let contents = match object_type.as_bytes().unwrap() {
            b"hash" if key == b"devices" => self.execute_command(&[b"DUMP", key]),
            b"hash" => self.execute_command(&[b"HGETALL", key]),
            b"set" => self.execute_command(&[b"SMEMBERS", key]),
            b"zset" => self.execute_command(&[b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"]),
            b"stream" => self.execute_command(&[b"XINFO", &b"STREAM"[..], key, b"FULL", b"COUNT", b"0"]),
            b"list" => self.execute_command(&[b"LRANGE", key, b"0", b"-1"]),
            _ => self.execute_command(&[b"GET", key]),
        };
        [object_type, self.execute_command(&[b"PEXPIRETIME", key]), contents]
    }

    /// Adds `member_count` members to `key` with `command`, which is `HSET`, `SADD`, `ZADD` or `LPUSH`.
    fn fill_collection(&self, command: &str, key: &str, member_count: usize) {
        for first_index in (0..member_count).step_by(500) {
            let mut arguments = vec![command.to_owned(), key.to_owned()];
            for index in first_index..member_count.min(first_index + 500) {
                arguments
                    .extend(matches!(command, "HSET" | "ZADD").then(|| (index as f64 / 7.0).to_string()));
                arguments.push(format!("member-{index:040}"));
            }
            self.execute_command(&arguments);
        }
    }

    fn find_primary(&self, key: &str) -> String {
        let partitions = self.cluster.fetch_status().unwrap().partitions;
        partitions[get_partition(compute_slot(key.as_bytes()), partitions.len() as u32)].primary.clone()
    }

    fn kill_primary(&mut self, key: &str) {
        let name = self.cluster.find_node(&self.find_primary(key)).unwrap();
        self.cluster.kill_nodes(&[name]).unwrap();
    }

    fn run_admin(&self, subcommand: &str, directory: &Path) -> anyhow::Result<String> {
        self.cluster.run_admin(&[subcommand, directory.to_str().unwrap(), "--json"])
    }
}

/// Writes keys of every type, size and expiry, and returns their names.
fn write_varied_keys(database: &Database) -> Vec<Vec<u8>> {
    let (long_key, long_value) = (vec![b'k'; 64 << 10], vec![0xfe; 8 << 20]);
    let commands: &[&[&[u8]]] = &[
        &[b"SET", b"", b""],
        &[b"SET", b"\0\xff\r\n", b"*1\r\n\0"],
        &[b"SET", &long_key, &long_value],
        &[b"HSET", b"fields", b"", b"", &long_key, &long_value],
        &[b"HSETEX", b"devices", b"PXAT", b"4000000000000", b"FIELDS", b"2", b"a", b"1", b"b", b"2"],
        &[b"HSET", b"devices", b"b", b"3"],
        &[b"RPUSH", b"items", b"", &long_value, b"", b"a"],
        &[b"ZADD", b"scores", b"-inf", b"a", b"inf", b"b", b"5e-324", b"c", b"1.7976931348623157e308", b"d"],
    ];
    let mut keys = Vec::new();
    for command in commands {
        database.execute_command(command);
        keys.push(command[1].to_vec());
    }
    keys.dedup();
    // The pending entry 1-0 is trimmed. The other two streams are empty.
    let script = "for i = 1, 600 do redis.call('XADD', KEYS[1], i, 'f', i, '', '') end \
        redis.call('XGROUP', 'CREATE', KEYS[1], 'g', 0) redis.call('XGROUP', 'CREATECONSUMER', KEYS[1], 'g', 'idle') \
        redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'COUNT', 300, 'STREAMS', KEYS[1], '>') \
        redis.call('XTRIM', KEYS[1], 'MINID', 2) redis.call('XDEL', KEYS[1], 600) redis.call('XACK', KEYS[1], 'g', 5) \
        redis.call('XADD', KEYS[2], 'MAXLEN', 0, 7, 'f', 'v') redis.call('XGROUP', 'CREATE', KEYS[3], '', 0, 'MKSTREAM')";
    let stream_keys = ["{stream}:1", "{stream}:2", "{stream}:3"];
    assert_eq!(database.execute_command(&[&["EVAL", script, "3"][..], &stream_keys].concat()), Reply::Null);
    keys.extend(stream_keys.map(Vec::from));
    for command in ["HSET", "SADD", "ZADD", "LPUSH"] {
        for member_count in [1, 255, 256, 257, 512, 30_000] {
            let key = format!("{command}:{member_count}");
            database.fill_collection(command, &key, member_count);
            keys.push(key.into_bytes());
        }
    }
    for key in (0..600).map(|index| format!("{{{}}}:{index}", index % 300 / 150 * index)) {
        database.execute_command(&["SET", &key, &key]);
        keys.push(key.into_bytes());
    }
    for key in keys.iter().step_by(2) {
        database.execute_command(&[b"PEXPIREAT", &key[..], FUTURE_TIME.as_bytes()]);
    }
    keys
}

#[test]
fn restores_every_key_to_a_cluster_of_another_size() {
    let (source, directory) = (Database::start(3, 7), tempfile::tempdir().unwrap());
    let keys = write_varied_keys(&source);
    source.execute_command(&["SET", "deleted", "value"]);
    source.execute_command(&["DEL", "deleted"]);
    let summary = source.run_admin("backup", directory.path()).unwrap();
    assert!(summary.contains(&format!("\"key_count\":{},", keys.len())), "{summary}");

    let target = Database::start(4, 64);
    target.run_admin("restore", directory.path()).unwrap();
    for key in &keys {
        let name = String::from_utf8_lossy(key);
        assert!(source.read_key(key) == target.read_key(key), "the key {name:.40} differs");
    }
    target.cluster.run_admin(&["verify"]).unwrap();
    let error = target.run_admin("restore", directory.path()).unwrap_err().to_string();
    assert!(error.contains(&format!("not empty: it has {} keys", keys.len())), "{error}");
}

#[test]
fn restores_commands_that_a_server_would_refuse() {
    let (database, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    let (backup, value) = (directory.path().join("backup"), &vec![b'x'; 7 << 20][..]);
    database.run_admin("backup", &backup).unwrap();
    let pairs: Vec<_> = b"abcde".chunks(1).flat_map(|field| [field, value]).collect();
    let mut commands = Vec::new();
    encode_request(&mut commands, &[&[&b"XADD"[..], b"large", b"1-1"], &pairs[..]].concat());
    encode_request(&mut commands, &[&[&b"HSET"[..], b"hash"], &pairs[..]].concat());
    // The exports of logs and of salvaged replicas have such parts of streams.
    for line in [
        "XGROUP DELCONSUMER partial group consumer",
        "XDEL partial 1-0",
        "XSETID partial 2-0 ENTRIESADDED 2 MAXDELETEDID 1-0",
        "XADD outdated 5-0 field value",
        "XSETID outdated 2-0 ENTRIESADDED 2 MAXDELETEDID 0-0",
    ] {
        encode_request(&mut commands, &line.split(' ').collect::<Vec<_>>());
    }
    let (file, manifest_file) = (backup.join("partition-00000.resp"), backup.join("manifest.json"));
    std::fs::write(&file, &commands).unwrap();
    let checksum = Command::new("sha256sum").arg(&file).output().unwrap().stdout;
    let mut manifest: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&manifest_file).unwrap()).unwrap();
    manifest["partitions"][0]["size_bytes"] = commands.len().into();
    manifest["partitions"][0]["sha256"] = str::from_utf8(&checksum[..64]).unwrap().into();
    std::fs::write(manifest_file, manifest.to_string()).unwrap();

    database.run_admin("restore", &backup).unwrap();
    let entries = database.execute_command(&["XRANGE", "large", "-", "+"]);
    let strings = entries.as_array().unwrap()[0].as_array().unwrap()[1].as_array().unwrap();
    assert!(strings.iter().map(|string| string.as_bytes().unwrap()).eq(pairs), "the entry differs");
    assert_eq!(database.execute_command(&["HLEN", "hash"]), Reply::Integer(5));
    for (key, expected) in [("partial", b"2-0"), ("outdated", b"5-0")] {
        assert_eq!(database.execute_command(&["RKV.XLASTID", key]).as_bytes(), Some(&expected[..]));
        assert_eq!(database.execute_command(&["XINFO", "GROUPS", key]).as_array(), Some(&[][..]));
    }
}

#[test]
fn omits_keys_that_expire_before_the_restore() {
    let (source, directory) = (Database::start(3, 4), tempfile::tempdir().unwrap());
    source.fill_collection("ZADD", INBOX, 5000);
    source.execute_command(&["SET", "session", "token", "PX", "2000"]);
    source.execute_command(&["PEXPIRE", INBOX, "2000"]);
    source.run_admin("backup", directory.path()).unwrap();
    let target = Database::start(3, 4);
    wait_until(TIMEOUT, || {
        ensure!(source.execute_command(&["EXISTS", INBOX]) == Reply::Integer(0), "the key has not expired");
        Ok(())
    })
    .unwrap();
    target.run_admin("restore", directory.path()).unwrap();
    for key in [INBOX, "session"] {
        assert_eq!(target.execute_command(&["EXISTS", key]), Reply::Integer(0), "{key}");
    }
}

#[test]
fn stays_consistent_under_writes_when_a_primary_is_killed_during_backup_and_restore() {
    const MEMBER_COUNT: usize = 100_000;
    let (mut source, directory) = (Database::start(4, 4), tempfile::tempdir().unwrap());
    source.fill_collection("ZADD", INBOX, MEMBER_COUNT);
    source.execute_command(&["SET", UNREAD, &MEMBER_COUNT.to_string()]);
    let partition = get_partition(compute_slot(INBOX.as_bytes()), 4);
    let is_finished = std::sync::Arc::new(AtomicBool::new(false));
    let (client, writer_is_finished) = (source.client.clone(), is_finished.clone());
    let writer = source.runtime.spawn(async move {
        for index in (0..).take_while(|_| !writer_is_finished.load(Ordering::Relaxed)) {
            let delivery = Transaction::new().add_command(&["ZADD", INBOX, "1", &format!("new-{index}")]);
            client.execute_transaction(&delivery.add_command(&["INCR", UNREAD])).await.unwrap();
        }
    });
    let acknowledged_count = source.execute_command(&["ZCARD", INBOX]).as_integer().unwrap();

    let mut command = source.cluster.create_tool_command("admin");
    command.args(["backup", "--max-rate=1MiB"]).arg(directory.path());
    let backup = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let path = directory.path().join(format!("partition-{partition:05}.resp"));
    wait_until(TIMEOUT, || {
        ensure!(path.metadata()?.len() > 0, "the transfer has not started");
        Ok(())
    })
    .unwrap();
    source.kill_primary(INBOX);
    let output = backup.wait_with_output().unwrap();
    is_finished.store(true, Ordering::Relaxed);
    source.runtime.block_on(writer).unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && log.contains(&format!("restarting partition {partition}")), "{log}");
    assert!(log.contains("backing up: "), "no progress was shown: {log}");

    let mut target = Database::start(3, 2);
    let mut command = target.cluster.create_tool_command("admin");
    let mut restore = command.args(["restore", "--max-rate=2MiB"]).arg(directory.path()).spawn().unwrap();
    wait_until(TIMEOUT, || {
        ensure!(
            target.execute_command(&["EXISTS", INBOX]) == Reply::Integer(1),
            "the restore has not started"
        );
        Ok(())
    })
    .unwrap();
    target.kill_primary(INBOX);
    assert!(restore.wait().unwrap().success());
    let member_count = target.execute_command(&["ZCARD", INBOX]).as_integer().unwrap();
    assert!(
        member_count >= acknowledged_count,
        "{member_count} members, expected {acknowledged_count} or more"
    );
    assert_eq!(target.execute_command(&["INCRBY", UNREAD, "0"]), Reply::Integer(member_count));
}

#[test]
fn refuses_a_damaged_or_incomplete_backup_before_writing() {
    let (database, directory) = (Database::start(3, 2), tempfile::tempdir().unwrap());
    let directory = directory.path();
    // The key `b` is in partition 0, and `a` is in partition 1.
    for key in ["a", "b"] {
        database.execute_command(&["SET", key, "value"]);
    }
    database.run_admin("backup", directory).unwrap();
    assert!(database.run_admin("backup", directory).unwrap_err().to_string().contains("is not empty"));
    for key in ["a", "b"] {
        database.execute_command(&["DEL", key]);
    }
    let check_backup = || Command::new(BINARY).args(["admin", "restore", "--check"]).arg(directory).output();
    let cases = [
        ("partition-00001.resp", Some(("value", "valve")), "SHA-256"),
        ("partition-00001.resp", Some(("value\r\n", "")), "bytes, expected"),
        ("partition-00001.resp", Some(("SET", "DEL")), "a command that no backup contains"),
        ("partition-00001.resp", None, "cannot read"),
        ("manifest.json", None, "incomplete"),
        ("manifest.json", Some(("]", "")), "is damaged"),
        ("manifest.json", Some(("\"partition_count\": 2", "\"partition_count\": 3")), "each of 3 partitions"),
        ("manifest.json", Some(("\"format_version\": 1", "\"format_version\": 2")), "format_version 2"),
    ];
    for (name, replacement, expected) in cases {
        let path = directory.join(name);
        let original = std::fs::read_to_string(&path).unwrap();
        match replacement {
            Some((old, new)) => std::fs::write(&path, original.replace(old, new)).unwrap(),
            None => std::fs::remove_file(&path).unwrap(),
        }
        let error = database.run_admin("restore", directory).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
        assert_eq!(check_backup().unwrap().status.code(), Some(1), "{expected}");
        assert_eq!(database.execute_command(&["EXISTS", "b"]), Reply::Integer(0), "{expected}");
        std::fs::write(&path, original).unwrap();
    }
    assert!(check_backup().unwrap().status.success());
    database.run_admin("restore", directory).unwrap();
    assert_eq!(database.execute_command(&["EXISTS", "b"]), Reply::Integer(1));
}

#[test]
fn refuses_a_directory_that_another_backup_has_claimed_during_an_outage() {
    let (mut source, parent_directory) = (Database::start(3, 2), tempfile::tempdir().unwrap());
    let directory = parent_directory.path().join("backup");
    let (path, stopped_servers) = (directory.join("partition-00000.resp"), ["server-1", "server-2"]);
    source.cluster.kill_nodes(&stopped_servers).unwrap();
    wait_until(TIMEOUT, || {
        let partitions = source.cluster.fetch_status()?.partitions;
        ensure!(partitions.iter().all(|partition| !partition.is_serving), "{partitions:?}");
        Ok(())
    })
    .unwrap();
    let mut command = Command::new(BINARY);
    command.args(["admin", "--address", &source.cluster.get_node("server-0").address, "backup"]);
    let backup = command.arg(&directory).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // The write succeeds once `backup` has created `directory`.
    wait_until(TIMEOUT, || Ok(std::fs::write(&path, "another backup")?)).unwrap();
    source.cluster.restart_nodes(&stopped_servers).unwrap();
    let output = backup.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("is not empty"), "{output:?}");
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "another backup");
    assert_eq!(directory.read_dir().unwrap().count(), 1);
}

/// Replaces the file at `path` with a new FIFO.
fn create_fifo(path: &Path) {
    std::fs::remove_file(path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
}

/// Returns the write end of the FIFO at `path`. Its reader blocks until that is dropped. The next reader gets a new FIFO.
fn wait_for_reader(path: &Path) -> File {
    let open_fifo = || Ok(File::options().write(true).custom_flags(libc::O_NONBLOCK).open(path)?);
    let writer = wait_until(TIMEOUT, open_fifo).unwrap();
    create_fifo(path);
    writer
}

#[test]
fn restore_refuses_a_cluster_that_gets_a_key_or_another_restore_while_it_checks_the_files() {
    let (database, directory) = (Database::start(3, 2), tempfile::tempdir().unwrap());
    // The key `a` is in partition 1. A FIFO replaces the empty file of partition 0, to block each pass over the files.
    database.fill_collection("LPUSH", "a", 10);
    database.run_admin("backup", directory.path()).unwrap();
    let expected = database.read_key(b"a");
    database.execute_command(&["DEL", "a"]);
    let path = directory.path().join("partition-00000.resp");
    create_fifo(&path);
    let start_restore = || {
        let mut command = database.cluster.create_tool_command("admin");
        command.args(["restore", "--parallelism=1"]).arg(directory.path());
        (command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap(), wait_for_reader(&path))
    };
    let assert_refused = |(restore, writer): (Child, File), expected_message: &str| {
        drop(writer);
        let output = restore.wait_with_output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{output:?}");
    };
    let (first, second, (third, check_writer)) = (start_restore(), start_restore(), start_restore());
    database.execute_command(&["SET", "b", "value"]);
    assert_refused(first, "not empty: it has 1 keys");
    database.execute_command(&["DEL", "b"]);

    drop(check_writer);
    let restore_writer = wait_for_reader(&path);
    std::fs::remove_file(&path).unwrap();
    File::create(&path).unwrap();
    assert_refused(second, "not empty: another restore");
    drop(restore_writer);
    let output = third.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(database.read_key(b"a"), expected);
    assert_eq!(database.execute_command(&["EXISTS", "rushkv:restore-in-progress"]), Reply::Integer(0));
}

#[test]
fn export_command_refuses_invalid_requests() {
    let settings = ClusterSettings { server_count: 3, partition_count: 1, ..ClusterSettings::default() };
    let cluster = TestCluster::start_without_failover(settings);
    PlainClient::connect(&cluster.fetch_status().unwrap().partitions[0].primary).assert_replies(&[
        ("RKV.EXPORT VERSION 1", "-ERR partition 1 is outside"),
        ("RKV.EXPORT OPEN 0 -1", "-ERR value is negative"),
        ("RKV.EXPORT OPEN 0 1000000", "-ERR partition 0 has not committed version 1000000"),
        ("RKV.EXPORT READ 1 0", "-TRYAGAIN export 1 is not open"),
        ("RKV.EXPORT TOUCH 1", "0"),
        ("RKV.EXPORT READ 1", "-ERR wrong number of arguments"),
    ]);
}

#[test]
fn rate_limit_may_pause_an_export_beyond_its_idle_timeout() {
    let (source, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    // The first chunk takes 65 s at the lowest rate, and a server closes an idle export after 60 s.
    source.execute_command(&[&b"RPUSH"[..], INBOX.as_bytes(), &vec![b'x'; 65 * (64 << 10)]]);
    source.fill_collection("LPUSH", "{user}:second", 600);
    (0..8).for_each(|index| _ = source.execute_command(&["SET", &format!("key:{index}"), "value"]));
    let mut command = source.cluster.create_tool_command("admin");
    let output = command.args(["backup", "--max-rate=64KiB"]).arg(directory.path()).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !log.contains("restarting partition"), "{log}");
}

#[test]
fn backs_up_if_the_first_server_closes_during_the_status_request() {
    let (source, directory) = (Database::start(3, 8), tempfile::tempdir().unwrap());
    source.fill_collection("ZADD", INBOX, 10);
    let (listener, server_address) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), source.cluster.list_addresses().remove(0));
    let addresses = format!("{},{server_address}", listener.local_addr().unwrap());
    // Forwards each connection until its first administrative request.
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(&server_address).unwrap();
            let (mut input, mut output) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut input, &mut output));
            std::thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(size @ 1..) = client.read(&mut buffer)
                    && !String::from_utf8_lossy(&buffer[..size]).contains("RKV.ADMIN")
                {
                    server.write_all(&buffer[..size])?;
                }
                client.shutdown(Shutdown::Both)
            });
        }
    });
    let mut command = Command::new(BINARY);
    let output =
        command.args(["admin", "--address", &addresses, "backup"]).arg(directory.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 keys in 8 partitions"));
}

#[test]
fn backs_up_and_verifies_through_an_isolated_server() {
    let (source, directory) = (Database::start(4, 8), tempfile::tempdir().unwrap());
    source.fill_collection("ZADD", INBOX, 10);
    let isolated_address = source.cluster.list_addresses().remove(0);
    source.cluster.set_faults(&source.cluster.find_node(&isolated_address).unwrap(), &["block *"]).unwrap();
    wait_until(TIMEOUT, || {
        let partitions = source.cluster.fetch_status()?.partitions;
        ensure!(partitions.iter().all(|partition| partition.primary != isolated_address), "no failover");
        Ok(())
    })
    .unwrap();
    assert!(source.run_admin("backup", directory.path()).unwrap().contains("\"key_count\":1,"));
    source.cluster.run_admin(&["verify"]).unwrap();
    source.cluster.run_admin(&["balance", "pause"]).unwrap();
}

#[test]
fn restore_outlasts_an_outage_beyond_the_default_call_timeout() {
    let (source, directory) = (Database::start(3, 2), tempfile::tempdir().unwrap());
    source.fill_collection("ZADD", INBOX, 10);
    source.run_admin("backup", directory.path()).unwrap();
    let expected = source.read_key(INBOX.as_bytes());
    source.execute_command(&["DEL", INBOX]);
    let set_faults = |faults: &[&str]| {
        for name in ["server-0", "server-1", "server-2"] {
            source.cluster.set_faults(name, faults).unwrap();
        }
    };
    set_faults(&["stall-disk"]);
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| source.run_admin("restore", directory.path()));
        std::thread::sleep(ClientConfig::new(Vec::new()).settings.call_timeout * 4 / 3);
        set_faults(&[]);
        restore.join().unwrap().unwrap();
    });
    assert_eq!(source.read_key(INBOX.as_bytes()), expected);
}

#[test]
fn restored_cluster_reuses_no_version_of_its_source() {
    let (source, directory) = (Database::start(3, 2), tempfile::tempdir().unwrap());
    let write_key = |database: &Database, key: &str| {
        let response = database.runtime.block_on(database.client.execute_command(&["INCR", key])).unwrap();
        let reported_version = database.execute_command(&["RKV.VERSION", key]).as_integer();
        assert_eq!(reported_version, Some(response.version as i64));
        response.version
    };
    let keys: Vec<_> = (0..20).map(|index| format!("key{index}")).collect();
    keys.iter().for_each(|key| _ = write_key(&source, key));
    source.run_admin("backup", directory.path()).unwrap();
    // Clients also hold the versions of writes that the backup lacks.
    let max_source_version = keys.iter().map(|key| write_key(&source, key)).max().unwrap();
    let mut target = Database::start(3, 5);
    target.run_admin("restore", directory.path()).unwrap();
    let read_versions = |database: &Database| -> Vec<_> {
        keys.iter()
            .map(|key| database.execute_command(&["RKV.VERSION", key]).as_integer().unwrap() as u64)
            .collect()
    };
    let restored_versions = read_versions(&target);
    assert!(restored_versions.iter().all(|version| (max_source_version + 1..1 << 53).contains(version)));
    target.cluster.run_admin(&["verify"]).unwrap();
    target.kill_primary(&keys[0]);
    assert_eq!(read_versions(&target), restored_versions);
    for (key, version) in keys.iter().zip(restored_versions) {
        let reply = target.execute_command(&["RKV.IFVERSION", key, &version.to_string(), "INCR", key]);
        assert_eq!(reply.as_integer(), Some(2));
        assert!(write_key(&target, key) > version);
    }
}

#[test]
fn restore_refuses_a_full_disk_and_a_partition_time_in_the_future() {
    let (mut database, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    database.execute_command(&["SET", "session", "1", "EX", "3600"]);
    database.run_admin("backup", directory.path()).unwrap();
    database.execute_command(&["DEL", "session"]);
    let assert_refused = |database: &Database, expected: &str| {
        let message = database.run_admin("restore", directory.path()).unwrap_err().to_string();
        assert!(message.contains("nothing was restored") && message.contains(expected), "{message}");
    };
    for faults in [&["full-disk"][..], &[]] {
        database.cluster.set_faults("server-0", faults).unwrap();
        let check_disk = || {
            ensure!(
                database.cluster.fetch_status()?.partitions[0].has_full_disk != faults.is_empty(),
                "not reported"
            );
            Ok(())
        };
        wait_until(TIMEOUT, check_disk).unwrap();
        if !faults.is_empty() {
            assert_refused(&database, "has a full disk");
        }
    }

    let step_file = restart_with_adjustable_clock(&mut database.cluster);
    let names =
        [database.cluster.list_nodes(Role::Manager), database.cluster.list_nodes(Role::Server)].concat();
    database.cluster.kill_nodes(&names).unwrap();
    step_file.set_len(86_400).unwrap();
    start_with_adjustable_clock(&mut database.cluster, &names);
    database.execute_command(&["SET", "other", "1"]);
    database.execute_command(&["DEL", "other"]);
    database.cluster.kill_nodes(&names).unwrap();
    step_file.set_len(0).unwrap();
    start_with_adjustable_clock(&mut database.cluster, &names);
    assert_refused(&database, "s ahead");
}

#[test]
fn restore_continues_after_an_outage_of_all_servers() {
    let (database, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    let item = "v".repeat(64 << 10);
    (0..20).for_each(|_| _ = database.execute_command(&["RPUSH", "list", &item]));
    database.run_admin("backup", directory.path()).unwrap();
    database.execute_command(&["DEL", "list"]);
    let mut command = database.cluster.create_tool_command("admin");
    command.args(["restore", "--max-rate=256KiB"]).arg(directory.path());
    let mut process = Process(command.spawn().unwrap());
    let check_list = || {
        ensure!(database.execute_command(&["EXISTS", "list"]) == Reply::Integer(1), "the list is absent");
        Ok(())
    };
    wait_until(TIMEOUT, check_list).unwrap();
    let names = ["server-0", "server-1", "server-2"];
    names.iter().for_each(|name| database.cluster.freeze_node(name).unwrap());
    // This exceeds the TTL of the lease of a restore from the archive.
    std::thread::sleep(std::time::Duration::from_secs(16));
    names.iter().for_each(|name| database.cluster.resume_node(name).unwrap());
    assert!(process.0.wait().unwrap().success());
    assert_eq!(database.execute_command(&["LLEN", "list"]), Reply::Integer(20));
}

#[test]
fn restore_stops_when_the_cluster_is_flushed() {
    let (database, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    let item = "v".repeat(64 << 10);
    (0..200).for_each(|_| _ = database.execute_command(&["RPUSH", "list", &item]));
    database.run_admin("backup", directory.path()).unwrap();
    database.execute_command(&["DEL", "list"]);
    let mut command = database.cluster.create_tool_command("admin");
    command.args(["restore", "--max-rate=256KiB"]).arg(directory.path());
    let mut process = Process(command.stderr(Stdio::null()).spawn().unwrap());
    let check_list = || {
        ensure!(database.execute_command(&["EXISTS", "list"]) == Reply::Integer(1), "the list is absent");
        Ok(())
    };
    wait_until(TIMEOUT, check_list).unwrap();
    let flush_cluster = || {
        let primary = database.cluster.fetch_status()?.partitions.remove(0).primary;
        let reply = PlainClient::connect(&primary).execute_command("FLUSHALL");
        ensure!(reply == "OK", "{reply}");
        Ok(())
    };
    wait_until(TIMEOUT, flush_cluster).unwrap();
    assert!(!process.0.wait().unwrap().success());
}

/// Starts the restore of `directory` at a rate that leaves 1 s after each 256 KiB.
fn start_slow_restore(database: &Database, directory: &Path) -> Process {
    let mut command = database.cluster.create_tool_command("admin");
    command.args(["restore", "--max-rate=256KiB"]).arg(directory);
    Process(command.stderr(Stdio::piped()).spawn().unwrap())
}

#[test]
fn restore_fails_if_an_application_writes_during_or_after_the_restore_of_a_key() {
    for item_count in [1, 2] {
        let (database, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
        (0..item_count)
            .for_each(|_| _ = database.execute_command(&["RPUSH", "list", &"v".repeat(768 << 10)]));
        database.run_admin("backup", directory.path()).unwrap();
        database.execute_command(&["DEL", "list"]);
        let mut process = start_slow_restore(&database, directory.path());
        let push_item = || {
            ensure!(
                database.execute_command(&["RPUSHX", "list", "other"]) != Reply::Integer(0),
                "the list is absent"
            );
            Ok(())
        };
        wait_until(TIMEOUT, push_item).unwrap();
        assert!(
            !process.0.wait().unwrap().success(),
            "the restore has succeeded with the write of an application"
        );
        let message = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
        assert!(message.contains("an application has changed a key"), "{message}");
    }
}

#[test]
fn restore_succeeds_while_its_keys_and_fields_expire() {
    let (database, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    for index in 0..100 {
        let (hash, ttl_ms) = (format!("{{a}}:hash:{index}"), (2_000 + 100 * index).to_string());
        database.execute_command(&["SET", &format!("{{a}}:string:{index}"), "value", "PX", &ttl_ms]);
        database.execute_command(&["HSET", &hash, "expiring", "1", "other", "2"]);
        let fields: &[&str] = if index % 2 == 0 { &["1", "expiring"] } else { &["2", "expiring", "other"] };
        database.execute_command(&[&["HPEXPIRE", &hash, &ttl_ms, "FIELDS"], fields].concat());
    }
    // This key is in a later slot, so the others expire between their restore and its check.
    write_key_of_a_later_slot(&database, 1 << 20);
    database.run_admin("backup", directory.path()).unwrap();
    drop(database);
    let target = Database::start(3, 2);
    let mut process = start_slow_restore(&target, directory.path());
    let message = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(process.0.wait().unwrap().success(), "{message}");
}

/// Stores a string of `byte_count` bytes, which a restore writes after the keys with the hash key `a`, and returns its key.
fn write_key_of_a_later_slot(database: &Database, byte_count: usize) -> String {
    let key =
        (0..).map(|index| index.to_string()).find(|key| compute_slot(key.as_bytes()) > compute_slot(b"a"));
    let key = key.unwrap();
    database.execute_command(&["SET", &key, &"v".repeat(byte_count)]);
    key
}

#[test]
fn restore_succeeds_if_more_fields_expire_than_one_request_can_delete() {
    let (source, target) = (Database::start(3, 1), Database::start(3, 1));
    // With this key, one request deletes a few hundred fields.
    let (hash, directory) = (format!("{{a}}{}", "k".repeat(32 << 10)), tempfile::tempdir().unwrap());
    let fields: Vec<_> = (0..800).map(|index| index.to_string()).collect();
    source.execute_command(&["HSET", &hash, "persistent", "1"]);
    let last_key = write_key_of_a_later_slot(&source, 8 << 20);
    let deadline = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(14);
    let deadline_ms = deadline.as_millis().to_string();
    for fields in fields.chunks(50) {
        let mut command = vec!["HSETEX", &hash, "PXAT", &deadline_ms, "FIELDS", "50"];
        command.extend(fields.iter().flat_map(|field| [field.as_str(), "1"]));
        source.execute_command(&command);
    }
    source.run_admin("backup", directory.path()).unwrap();
    drop(source);
    let mut command = target.cluster.create_tool_command("admin");
    command.args(["restore", "--max-rate=8MiB"]).arg(directory.path());
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let check_last_key = || {
        ensure!(target.execute_command(&["EXISTS", &last_key]) == Reply::Integer(1), "{last_key} is absent");
        Ok(())
    };
    wait_until(TIMEOUT, check_last_key).unwrap();
    // The rate leaves 1 s between the last write and the check. The pause moves the deadline into that interval.
    kill_process(Pid::from_child(&process.0), Signal::STOP).unwrap();
    std::thread::sleep(deadline.saturating_sub(UNIX_EPOCH.elapsed().unwrap()));
    kill_process(Pid::from_child(&process.0), Signal::CONT).unwrap();
    let message = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(process.0.wait().unwrap().success(), "{message}");
    assert_eq!(target.execute_command(&["HEXISTS", &hash, "persistent"]), Reply::Integer(1));
}

#[test]
#[should_panic(expected = "the restore has succeeded without the hash")]
fn known_issue_restore_does_not_check_a_hash_with_an_expired_field() {
    let database = Database::start(3, 1);
    let has_field = |field| database.execute_command(&["HEXISTS", "{a}:hash", field]) == Reply::Integer(1);
    write_key_of_a_later_slot(&database, 1 << 20);
    database.execute_command(&["HSET", "{a}:hash", "persistent", "1"]);
    // The backup must end before the deadline.
    let directory = (0..6).find_map(|exponent| {
        let (ttl, directory) = ((1 << exponent).to_string(), tempfile::tempdir().unwrap());
        database.execute_command(&["HSETEX", "{a}:hash", "EX", &ttl, "FIELDS", "1", "expiring", "1"]);
        database.run_admin("backup", directory.path()).unwrap();
        has_field("expiring").then_some(directory)
    });
    let directory = directory.expect("no backup has ended before the deadline");
    let check_expiry = || {
        ensure!(!has_field("expiring"), "the field has not expired");
        Ok(())
    };
    wait_until(TIMEOUT, check_expiry).unwrap();
    let target = Database::start(3, 1);
    let mut process = start_slow_restore(&target, directory.path());
    let delete_hash = || {
        ensure!(target.execute_command(&["DEL", "{a}:hash"]) == Reply::Integer(1), "the hash is absent");
        Ok(())
    };
    wait_until(TIMEOUT, delete_hash).unwrap();
    assert!(!process.0.wait().unwrap().success(), "the restore has succeeded without the hash");
}

#[test]
fn backup_without_an_end_time_refuses_the_retry_of_a_request_that_ran_during_it() {
    const REQUEST: [&str; 5] = ["RKV.ONCE", "count", "request", "INCR", "count"];
    let (source, directory) = (Database::start(3, 1), tempfile::tempdir().unwrap());
    source.execute_command(&REQUEST);
    source.run_admin("backup", directory.path()).unwrap();
    // This is the manifest of release 0.4.0, if the backup has taken an hour.
    let path = directory.path().join("manifest.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    manifest.as_object_mut().unwrap().retain(|name, _| name != "ended_at_ms" && name != "max_key_version");
    manifest["started_at_ms"] =
        ((UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(3_600)).as_millis() as u64).into();
    std::fs::write(path, manifest.to_string()).unwrap();
    let target = Database::start(3, 1);
    target.run_admin("restore", directory.path()).unwrap();
    let result = target.runtime.block_on(target.client.execute_command(&REQUEST));
    assert!(
        result.as_ref().is_err_and(|error| error.to_string().contains("may have been executed")),
        "{result:?}"
    );
}
