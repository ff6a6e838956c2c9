//! The continuous backup and its restores, with TLS and users, on a directory and on MinIO.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use common::secure_cluster::SecureCluster;
use common::{ClusterSettings, Process, TIMEOUT, create_memory_directory, wait_until};
use rushkv_types::retention::{ArchivePolicy, LogRetention, RetentionPolicy};
use serde_json::Value;

const USER_COUNT: usize = 12;
const CLOCK_ERROR: Duration = Duration::from_millis(100);

/// A MinIO server on loopback with the bucket `backups`.
struct BucketServer {
    process: Child,
    credentials: PathBuf,
}

impl BucketServer {
    fn start(directory: &Path) -> Self {
        fs::create_dir_all(directory.join("data/backups")).unwrap();
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../.tools/minio/bin/minio");
        let start_server = || {
            let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
            let process = Command::new(&program)
                .args(["server", "--quiet", "--address", &address.to_string(), "--certs-dir"])
                .args([directory.join("certificates"), directory.join("data")])
                .envs([("MINIO_ROOT_USER", "rushkv"), ("MINIO_ROOT_PASSWORD", "test-secret")])
                .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")])
                .stdout(Stdio::null())
                .spawn()
                .unwrap_or_else(|error| {
                    panic!("cannot run {}: {error}; run scripts/setup --tests", program.display())
                });
            let mut server = Self { process, credentials: directory.join("credentials.toml") };
            let keys = "access-key-id = 'rushkv'\nsecret-access-key = 'test-secret'\nregion = 'us-east-1'";
            fs::write(&server.credentials, format!("{keys}\nendpoint = 'http://{address}'"))?;
            // It exits if another process has taken the port meanwhile.
            wait_until(TIMEOUT, || {
                Ok(server.process.try_wait()?.is_some() || TcpStream::connect(address).map(|_| true)?)
            })?;
            ensure!(server.process.try_wait()?.is_none(), "MinIO has exited");
            Ok(server)
        };
        wait_until(TIMEOUT, start_server).unwrap()
    }
}

impl Drop for BucketServer {
    fn drop(&mut self) {
        _ = (self.process.kill(), self.process.wait());
    }
}

/// Starts a cluster whose servers have the options `archive_options`, such as `archive=DIRECTORY`.
fn start_archived_cluster(archive_options: &[String]) -> SecureCluster {
    let extra_arguments = archive_options.iter().map(|option| format!("--server-option={option}")).collect();
    let cluster = SecureCluster::start(ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 4,
        extra_arguments,
    });
    // These keys reach the archive through its snapshots.
    write_users(&cluster, "first");
    wait_until(TIMEOUT, || cluster.run_admin_line("verify")).unwrap();
    cluster.run_admin_line("archive enable --interval 200ms").unwrap();
    cluster
}

/// Changes a key of each type for each user, and deletes some members.
fn write_users(cluster: &SecureCluster, value: &str) {
    for user in (0..USER_COUNT).map(|index| format!("{{user:{index}}}")) {
        for command in [
            format!("SET {user}:name {value} PXAT 4000000000000"),
            format!("HSET {user}:profile {value} 1 last {value}"),
            format!("SADD {user}:friends {value} other"),
            format!("SREM {user}:friends first"),
            format!("ZINCRBY {user}:inbox 1.5 {value}"),
            format!("RPUSH {user}:queue {value} {value}-end"),
            format!("LPOP {user}:queue"),
            format!("SET {user}:{value} 1"),
            format!("HPEXPIREAT {user}:profile 4000000000000 FIELDS 1 {value}"),
            format!("XADD {user}:events MAXLEN 2 * name {value}"),
        ] {
            cluster.execute_line(&command);
        }
    }
}

/// Returns the contents of each key that [`write_users`] may have written.
fn read_users(cluster: &SecureCluster) -> BTreeMap<String, String> {
    let reads = [
        "GET {}:name",
        "PEXPIRETIME {}:name",
        "HGETALL {}:profile",
        "SMEMBERS {}:friends",
        "LRANGE {}:queue 0 -1",
    ];
    let reads = reads.into_iter().chain([
        "ZRANGE {}:inbox 0 -1 WITHSCORES",
        "XRANGE {}:events - +",
        "HPEXPIRETIME {}:profile FIELDS 3 first second last",
        "MGET {}:first {}:second {}:third",
    ]);
    let commands = reads
        .flat_map(|read| (0..USER_COUNT).map(move |index| read.replace("{}", &format!("{{user:{index}}}"))));
    commands.map(|command| (command.clone(), format!("{:?}", cluster.execute_line(&command)))).collect()
}

/// Waits until the archive can restore a time after all earlier writes, and returns that time in RFC 3339.
fn wait_for_archive(cluster: &SecureCluster, archive: &str) -> String {
    wait_for_archive_end(cluster, archive, 1).1
}

/// Like [`wait_for_archive`] with up to `max_range_count` ranges. It also returns the start of the last one.
fn wait_for_archive_end(cluster: &SecureCluster, archive: &str, max_range_count: usize) -> (Value, String) {
    let min_time = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1;
    let find_time = || {
        let status: Value =
            serde_json::from_str(&cluster.run_admin_line(&format!("archive status {archive} --json"))?)?;
        let ranges = status["ranges"].as_array().context("no ranges")?;
        ensure!(ranges.len() <= max_range_count, "{status}");
        ranges.last().context("no range")?[1]
            .as_u64()
            .filter(|&time| time >= min_time)
            .with_context(|| status.to_string())?;
        let text = cluster.run_admin_line(&format!("archive status {archive}"))?;
        let line = text.lines().find(|line| line.starts_with("restorable: ")).context("no range")?;
        Ok((ranges[ranges.len() - 1][0].clone(), line.rsplit(' ').next().context("no time")?.to_owned()))
    };
    wait_until(TIMEOUT, find_time).unwrap()
}

/// Returns a time that follows all earlier writes and precedes all later ones, within the error of the clocks.
fn read_current_time() -> String {
    std::thread::sleep(CLOCK_ERROR);
    let time = jiff::Timestamp::now().to_string();
    std::thread::sleep(CLOCK_ERROR);
    time
}

/// Waits until each server has replaced its progress object in the directory `archive`.
fn wait_for_progress_upload(archive: &Path) {
    let start_time = SystemTime::now();
    let check_objects = || {
        for entry in archive.join("progress").read_dir()? {
            ensure!(entry?.metadata()?.modified()? > start_time, "an object is older");
        }
        Ok(())
    };
    wait_until(TIMEOUT, check_objects).unwrap()
}

#[test]
fn bucket_restores_a_hash_key_a_prefix_and_a_whole_cluster_to_a_time_before_a_failover() {
    let directory = create_memory_directory();
    let server = BucketServer::start(directory.path());
    let options = [
        "archive=s3://backups/main".to_owned(),
        format!("archive-credentials={}", server.credentials.display()),
    ];
    let (mut cluster, archive) = (start_archived_cluster(&options), format!("--{}", options.join(" --")));
    wait_for_archive(&cluster, &archive);
    write_users(&cluster, "second");
    let (earlier_state, time) = (read_users(&cluster), wait_for_archive(&cluster, &archive));
    cluster.kill_nodes(&["server-0"]).unwrap();
    write_users(&cluster, "third");
    cluster.execute_line("DEL {user:3}:queue");
    let mut expected = read_users(&cluster);
    wait_for_archive(&cluster, &archive);

    let restore = format!("archive restore {archive} --time {time}");
    let preview = cluster.run_admin_line(&format!("{restore} --hash-key user:3")).unwrap();
    assert!(preview.starts_with("would replace 8 keys by the 8 keys that 1 partitions"), "{preview}");
    assert_eq!(read_users(&cluster), expected);
    for (selection, pattern) in [("--hash-key user:3", "{user:3}"), ("--prefix {user:1", "{user:1")] {
        cluster.run_admin_line(&format!("{restore} {selection} --apply")).unwrap();
        expected.extend(earlier_state.clone().into_iter().filter(|(command, _)| command.contains(pattern)));
        assert_eq!(read_users(&cluster), expected, "{selection}");
    }
    wait_for_archive(&cluster, &archive);
    drop(cluster);

    let target = SecureCluster::start(ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 3,
        extra_arguments: Vec::new(),
    });
    assert!(
        target
            .run_admin_line("archive enable")
            .unwrap_err()
            .to_string()
            .contains("lack the option --archive")
    );
    for (time_option, expected) in [(String::new(), expected), (format!(" --time {time}"), earlier_state)] {
        target.run_admin_line(&format!("archive restore {archive}{time_option} --apply")).unwrap();
        assert_eq!(read_users(&target), expected, "{time_option}");
    }
    assert_eq!(target.execute_line("EXISTS rushkv:restore-progress").as_integer(), Some(0));
}

#[test]
fn restore_exceeds_archived_versions_that_are_ahead_of_the_clock() {
    let directory = create_memory_directory();
    let option = format!("archive={}", directory.path().display());
    let source = start_archived_cluster(std::slice::from_ref(&option));
    let version_ahead = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(30 * 86_400)).as_micros();
    let advance = ["RKV.ADVANCE", "key", &version_ahead.to_string(), "0"].map(str::to_owned);
    source.execute_command(&advance);
    source.execute_line("SET key 1");
    let source_version = source.execute_line("RKV.VERSION key").as_integer().unwrap();
    assert!(source_version as u128 > version_ahead);
    wait_for_archive(&source, &format!("--{option}"));
    drop(source);

    let target = SecureCluster::start(ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 3,
        extra_arguments: Vec::new(),
    });
    target.run_admin_line(&format!("archive restore --{option} --apply")).unwrap();
    assert!(target.execute_line("RKV.VERSION key").as_integer().unwrap() > source_version);
}

#[test]
fn restore_refuses_the_retry_of_a_request_whose_record_is_lost() {
    const REQUEST: &str = "RKV.ONCE {user:1}:count request INCR {user:1}:count";
    let directory = create_memory_directory();
    let option = format!("archive={}", directory.path().display());
    let mut source = start_archived_cluster(std::slice::from_ref(&option));
    source.execute_line(REQUEST);
    let time = wait_for_archive(&source, &format!("--{option}"));
    let retry_after_restore = |target: &SecureCluster| {
        let line = format!("archive restore --{option} --time {time} --hash-key user:1 --apply");
        target.run_admin_line(&line).unwrap();
        let reply = target.try_line(REQUEST);
        assert_eq!(
            target.execute_line("GET {user:1}:count").as_bytes(),
            Some(&b"1"[..]),
            "the retry got {reply}"
        );
        reply
    };
    assert_eq!(retry_after_restore(&source), "Integer(1)");

    let settings = ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 3,
        extra_arguments: Vec::new(),
    };
    let target = SecureCluster::start(settings);
    assert!(retry_after_restore(&target).contains("may have been executed"));
    for key in (2..USER_COUNT).map(|index| format!("{{user:{index}}}:count")) {
        assert_eq!(target.try_line(&format!("RKV.ONCE {key} request INCR {key}")), "Integer(1)");
    }

    let servers = source.list_nodes(common::Role::Server);
    source.kill_nodes(&servers).unwrap();
    servers.iter().for_each(|name| source.wipe_node(name).unwrap());
    source.restart_nodes(&servers).unwrap();
    wait_until(TIMEOUT, || {
        let preview: Value = serde_json::from_str(&source.run_admin_line("recover --json")?)?;
        ensure!(
            preview["partitions"].as_array().is_some_and(|partitions| partitions.len() == 4),
            "{preview}"
        );
        source.run_admin_line(&format!(
            "recover --accept-data-loss --plan {}",
            preview["plan"].as_str().context("no plan")?
        ))
    })
    .unwrap();
    wait_until(TIMEOUT, || source.run_admin_line("verify")).unwrap();
    assert!(retry_after_restore(&source).contains("may have been executed"));
}

/// Returns `rushkv standby` with the arguments that spaces separate in `line`.
fn create_standby_command(active: &SecureCluster, standby: &SecureCluster, line: &str) -> Command {
    let mut command = active.create_user_command("admin", "standby");
    command.args(line.split_whitespace()).args(["--standby", &standby.list_addresses().join(",")]);
    command
}

/// Repeats the command until it succeeds, and prints `expected`.
fn wait_for_standby_output(active: &SecureCluster, standby: &SecureCluster, line: &str, expected: &str) {
    let check_output = || {
        let output = create_standby_command(active, standby, line).output()?;
        ensure!(output.status.success() && str::from_utf8(&output.stdout)?.contains(expected), "{output:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_output).unwrap()
}

/// Returns an agent with `options` once it has copied all writes.
fn start_replication(active: &SecureCluster, standby: &SecureCluster, options: &str) -> Process {
    let agent =
        Process(create_standby_command(active, standby, &format!("replicate {options}")).spawn().unwrap());
    wait_for_standby_output(active, standby, &format!("status {options}"), "lack 0 log entries");
    agent
}

/// Starts an empty peer of `active` whose servers have the option `archive_option`, and attaches it.
fn attach_standby(active: &SecureCluster, archive_option: &str) -> SecureCluster {
    let standby = active.start_peer(ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 4,
        extra_arguments: vec![format!("--server-option={archive_option}")],
    });
    standby.run_admin_line("changes enable").unwrap();
    wait_for_standby_output(active, &standby, "attach", "");
    standby
}

#[test]
fn copy_on_a_full_disk_fails_the_status_and_can_be_replaced() {
    let directories = [(); 2].map(|()| create_memory_directory());
    let options = directories.each_ref().map(|directory| format!("archive={}", directory.path().display()));
    let active = start_archived_cluster(&options[..1]);
    let standby = attach_standby(&active, &options[1]);
    drop(start_replication(&active, &standby, ""));
    standby.set_faults("server-0", &["full-disk"]).unwrap();
    let wait_for_failed_status = |expected: &str| {
        let check_output = || {
            let output = create_standby_command(&active, &standby, "status").output()?;
            ensure!(
                !output.status.success() && str::from_utf8(&output.stdout)?.contains(expected),
                "{output:?}"
            );
            Ok(())
        };
        wait_until(TIMEOUT, check_output).unwrap()
    };
    wait_for_failed_status("4 copies store no write");
    wait_for_standby_output(&active, &standby, "attach --replace", "");
    wait_for_failed_status("4 seeding");
    standby.set_faults("server-0", &[]).unwrap();
    start_replication(&active, &standby, "");
}

/// Waits until a preview of the restore with `options` fails with `expected`.
fn wait_for_refused_restore(target: &SecureCluster, options: &str, expected: &str) {
    let check_preview = || {
        let result = target.run_admin_line(&format!("archive restore {options}"));
        ensure!(result.as_ref().is_err_and(|error| error.to_string().contains(expected)), "{result:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_preview).unwrap()
}

#[test]
fn archive_that_starts_during_a_seeding_refuses_the_restore_of_its_end() {
    let directories = [(); 2].map(|()| create_memory_directory());
    let options = directories.each_ref().map(|directory| format!("archive={}", directory.path().display()));
    let active = start_archived_cluster(&options[..1]);
    let standby = attach_standby(&active, &options[1]);
    wait_until(TIMEOUT, || standby.run_admin_line("verify")).unwrap();
    standby.run_admin_line("archive enable --interval 200ms").unwrap();
    wait_for_refused_restore(&active, &format!("--{}", options[1]), "it was being copied");
}

#[test]
fn archive_restores_no_time_at_which_it_lacks_the_writes_of_the_other_side() {
    let directories = [(); 2].map(|()| create_memory_directory());
    let options = directories.each_ref().map(|directory| format!("archive={}", directory.path().display()));
    let archives = options.each_ref().map(|option| format!("--{option}"));
    let mut first = start_archived_cluster(&options[..1]);
    let mut second = attach_standby(&first, &options[1]);
    second.run_admin_line("archive enable --interval 200ms").unwrap();
    let agent = start_replication(&first, &second, "");
    wait_for_archive_end(&second, &archives[1], 2);
    // Only the progress marks show that the idle partitions are up to date at this time.
    let copied_time = read_current_time();
    wait_for_archive_end(&second, &archives[1], 2);
    drop(agent);
    let servers = second.list_nodes(common::Role::Server);
    second.kill_nodes(&servers).and_then(|()| second.restart_nodes(&servers)).unwrap();
    write_users(&first, "second");
    let (first_state, first_time) = (read_users(&first), read_current_time());
    wait_for_archive(&first, &archives[0]);
    let servers = first.list_nodes(common::Role::Server);
    first.kill_nodes(&servers).unwrap();
    wait_for_standby_output(&first, &second, "promote --accept-data-loss", "");
    write_users(&second, "third");
    let second_time = read_current_time();
    wait_for_standby_output(&first, &second, "promote --accept-data-loss", "");
    first.restart_nodes(&servers).unwrap();
    wait_for_standby_output(&second, &first, "attach --replace", "");
    let _agent = start_replication(&second, &first, "");
    for archive in &archives {
        wait_for_archive_end(&second, archive, 3);
    }

    for (archive, time) in archives.iter().zip([&second_time, &first_time]) {
        wait_for_refused_restore(
            &second,
            &format!("{archive} --time {time}"),
            "whose writes were not copied",
        );
    }
    second.run_admin_line(&format!("archive restore {} --time {copied_time}", archives[1])).unwrap();
    second.run_admin_line(&format!("archive restore {} --time {first_time} --apply", archives[0])).unwrap();
    assert_eq!(read_users(&second), first_state);
}

#[test]
fn restore_that_is_repeated_after_a_promotion_and_a_failback_skips_no_partition() {
    let directories = [(); 2].map(|()| create_memory_directory());
    let options = directories.each_ref().map(|directory| format!("archive={}", directory.path().display()));
    let mut first = start_archived_cluster(&options[..1]);
    let second = attach_standby(&first, &options[1]);
    let (expected, restore) = (read_users(&first), interrupt_restore(&first, &format!("--{}", options[0])));
    drop(start_replication(
        &first,
        &second,
        &format!("--partitions {}", find_partition("rushkv:restore-progress")),
    ));
    wait_for_standby_output(&first, &second, "promote --accept-data-loss --discard-seeding", "");
    wait_for_standby_output(&second, &first, "attach --replace --accept-data-loss", "");
    let _agent = start_replication(&second, &first, "");
    wait_for_standby_output(&second, &first, "switch", "");
    first.run_admin_line(&restore).unwrap();
    first.reconnect_client();
    assert_eq!(read_users(&first), expected);
}

#[test]
fn feed_and_archive_of_a_standby_have_each_write_of_a_copied_batch() {
    let directory = create_memory_directory();
    let archive = format!("--archive={}", directory.path().display());
    let create_settings = || ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 2,
        extra_arguments: vec![format!("--server-option={}", &archive[2..])],
    };
    let active = SecureCluster::start(create_settings());
    let standby = active.start_peer(create_settings());
    active.run_admin_line("changes enable").unwrap();
    standby.run_admin_line("archive enable --interval 200ms").unwrap();
    // The standby's archive advances only while an agent runs.
    let copy_writes = || {
        let _agent = start_replication(&active, &standby, "");
        // The seeding is the only gap.
        wait_for_archive_end(&standby, &archive, 2).0
    };
    wait_for_standby_output(&active, &standby, "attach", "");
    assert!(
        active.run_admin_line("changes disable").unwrap_err().to_string().contains("needs the retained log")
    );
    let seeding_time = read_current_time();
    let range_start = copy_writes();
    write_users(&active, "first");
    let (earlier_state, time) = (read_users(&active), read_current_time());
    // No agent runs, so any later time must not become restorable. Three uploads of the progress span a round.
    for _ in 0..3 {
        wait_for_progress_upload(directory.path());
    }
    let preview = |time: &str| active.run_admin_line(&format!("archive restore {archive} --time {time}"));
    assert!(preview(&time).unwrap_err().to_string().contains("cannot restore this time"));
    write_users(&active, "second");
    assert_eq!(copy_writes(), range_start);
    assert!(preview(&seeding_time).unwrap_err().to_string().contains("cannot restore this time"));

    let mut command = standby.create_user_command("admin", "changes");
    command.args(["--from-start", "--prefix={user:0}:name"]).stdout(Stdio::piped());
    let mut consumer = Process(command.spawn().unwrap());
    let lines = BufReader::new(consumer.0.stdout.take().unwrap()).lines();
    let events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    // The attachment has flushed each partition.
    let mut updates = events.filter(|event| event["op"] != "flush");
    for expected in ["first", "second"] {
        assert_eq!(updates.next().unwrap()["value"], expected);
    }
    let (later_state, restore) =
        (read_users(&active), format!("archive restore {archive} --time {time} --apply"));
    for command in [restore.replace(" --apply", ""), restore.clone()] {
        let message = standby.run_admin_line(&command).unwrap_err().to_string();
        assert!(
            message.contains("does not serve partition") && message.contains("is served by cluster"),
            "{message}"
        );
    }
    let backup = format!("backup {}/backup", standby.directory.path().display());
    let message = standby.run_admin_line(&backup).unwrap_err().to_string();
    assert!(message.contains("is served by cluster") && !message.contains("unavailable for"), "{message}");
    assert_eq!(read_users(&active), later_state);
    active.run_admin_line(&restore).unwrap();
    assert_eq!(read_users(&active), earlier_state);
}

/// Returns `path` and everything below it that another account may access.
fn list_exposed_paths(path: &Path) -> Vec<PathBuf> {
    let is_exposed = path.metadata().is_ok_and(|metadata| metadata.mode() & 0o077 != 0);
    let children =
        path.read_dir().into_iter().flatten().flat_map(|entry| list_exposed_paths(&entry.unwrap().path()));
    children.chain(is_exposed.then(|| path.to_owned())).collect()
}

#[test]
fn enable_keeps_omitted_settings_and_files_are_private() {
    let directory = create_memory_directory();
    let path = directory.path().join("archive");
    let cluster = start_archived_cluster(&[format!("archive={}", path.display())]);
    for command in [
        "archive enable --retention 30d",
        "archive enable --interval 300ms",
        "changes enable --retention 2h",
        "changes enable --max-size 1MiB",
        "changes enable",
    ] {
        cluster.run_admin_line(command).unwrap();
    }
    cluster.run_admin_line("archive enable --interval 60s").unwrap();
    assert!(
        cluster
            .run_admin_line("changes enable --retention 10s")
            .unwrap_err()
            .to_string()
            .contains("at most half")
    );
    cluster.run_admin_line("archive enable --interval 300ms").unwrap();
    let expected = RetentionPolicy {
        log: Some(LogRetention { duration_ms: 7_200_000, max_bytes: 1 << 20 }),
        archive: Some(ArchivePolicy { retention_ms: 30 * 86_400_000, interval_ms: 300 }),
    };
    let status: Value = serde_json::from_str(&cluster.run_admin_line("status --json").unwrap()).unwrap();
    assert_eq!(status["retention"], serde_json::to_value(expected).unwrap());
    wait_for_archive(&cluster, &format!("--archive={}", path.display()));
    assert_eq!(list_exposed_paths(&path), Vec::<PathBuf>::new());
    assert!(cluster.run_admin_line("archive disable").unwrap().contains("--retention 30d --interval 300ms"));
}

/// Returns the first object in the directory `kind` of partition 0.
fn find_object(archive: &Path, kind: &str) -> PathBuf {
    let mut clusters = archive.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let directory = clusters.find(|path| !path.ends_with("progress")).unwrap().join("00000").join(kind);
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
}

#[test]
fn restore_refuses_a_damaged_archive_and_resumes_after_an_interruption() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    wait_for_archive(&cluster, &archive);
    write_users(&cluster, "second");
    let (earlier_state, time) = (read_users(&cluster), wait_for_archive(&cluster, &archive));
    write_users(&cluster, "third");
    let (later_state, restore) =
        (read_users(&cluster), format!("archive restore {archive} --time {time} --apply"));
    assert!(cluster.run_admin_line("changes disable").unwrap_err().to_string().contains("archive"));
    wait_for_archive(&cluster, &archive);

    for (kind, is_removed, expected) in [
        ("pages", false, "wrong checksum"),
        ("pages", true, "is missing"),
        ("log", false, "wrong checksum"),
        ("log", true, "cannot restore this time"),
    ] {
        let path = find_object(directory.path(), kind);
        let bytes = fs::read(&path).unwrap();
        if is_removed { fs::remove_file(&path) } else { fs::write(&path, &bytes[1..]) }.unwrap();
        let message = cluster.run_admin_line(&restore).unwrap_err().to_string();
        assert!(message.contains("nothing was restored") && message.contains(expected), "{message}");
        fs::write(&path, bytes).unwrap();
    }
    assert_eq!(read_users(&cluster), later_state);

    // The rate limit keeps the restore in its last partition, which has this key.
    let mut keys = (0..).map(|index| format!("large:{index}"));
    let key = keys
        .find(|key| rushkv_types::get_partition(rushkv_types::compute_slot(key.as_bytes()), 4).0 == 3)
        .unwrap();
    cluster.execute_line(&format!("SET {key} {}", "v".repeat(7 << 20)));
    cluster.run_admin_line(&restore.replace(" --apply", " --prefix {user --apply")).unwrap();
    let time = wait_for_archive(&cluster, &archive);
    write_users(&cluster, "third");
    let restore = format!("archive restore {archive} --time {time} --apply");
    let mut command = cluster.create_user_command("admin", "admin");
    command
        .args(restore.split(' '))
        .args(["--parallelism=1", "--max-rate=64KiB", "--scratch-dir"])
        .arg(cluster.directory.path());
    let mut process = command.spawn().unwrap();
    let require_progress = || {
        ensure!(cluster.execute_line("HLEN rushkv:restore-progress").as_integer() == Some(3), "not finished");
        Ok(())
    };
    wait_until(TIMEOUT, require_progress).unwrap();
    process.kill().and_then(|()| process.wait()).unwrap();
    let output = cluster.run_admin_line(&restore).unwrap();
    assert!(output.contains("had completed 3 of these partitions"), "{output}");
    assert_eq!(read_users(&cluster), earlier_state);
    assert_eq!(cluster.execute_line(&format!("STRLEN {key}")).as_integer(), Some(7 << 20));
}

fn find_partition(key: &str) -> u32 {
    rushkv_types::get_partition(rushkv_types::compute_slot(key.as_bytes()), 4).0
}

/// Starts `admin ARGUMENTS`.
fn start_admin(cluster: &SecureCluster, arguments: &str) -> Process {
    let mut command = cluster.create_user_command("admin", "admin");
    command.args(arguments.split(' ')).arg("--scratch-dir").arg(cluster.directory.path());
    Process(command.stderr(Stdio::piped()).spawn().unwrap())
}

fn count_pins(archive: &Path) -> usize {
    let entries = archive.join("progress").read_dir().unwrap();
    entries
        .filter(|entry| entry.as_ref().unwrap().file_name().as_encoded_bytes().starts_with(b"pin."))
        .count()
}

/// Kills a restore of the present state in its last partition, and returns its command.
fn interrupt_restore(cluster: &SecureCluster, archive: &str) -> String {
    let key = (0..).map(|index| format!("large:{index}")).find(|key| find_partition(key) == 3).unwrap();
    cluster.execute_line(&format!("SET {key} {}", "v".repeat(7 << 20)));
    let restore = format!("archive restore {archive} --apply --time {}", wait_for_archive(cluster, archive));
    let _process = start_admin(cluster, &format!("{restore} --parallelism=1 --max-rate=64KiB"));
    let require_progress = || {
        ensure!(cluster.execute_line("HLEN rushkv:restore-progress").as_integer() == Some(3), "not finished");
        Ok(())
    };
    wait_until(TIMEOUT, require_progress).unwrap();
    restore
}

#[test]
fn progress_and_pin_of_an_interrupted_restore_apply_only_to_its_target() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let (expected, restore) = (read_users(&cluster), interrupt_restore(&cluster, &archive));

    // A promoted standby can have these keys without those of the completed partitions.
    let standby = SecureCluster::start(ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 4,
        extra_arguments: Vec::new(),
    });
    for key in ["rushkv:restore-progress", "{rushkv:restore-progress}:runs"] {
        let value = cluster.execute_command(&["DUMP", key]);
        let reply = standby.execute_command(&[b"RESTORE", key.as_bytes(), b"0", value.as_bytes().unwrap()]);
        assert_eq!(reply.as_error(), None);
    }

    cluster.execute_line("DEL {rushkv:restore-progress}:runs");
    let message =
        cluster.run_admin_line(&format!("archive restore {archive} --apply")).unwrap_err().to_string();
    assert!(message.contains("whose record is gone"), "{message}");
    cluster.run_admin_line(&restore).unwrap();
    assert_eq!(count_pins(directory.path()), 0);

    standby.run_admin_line(&restore).unwrap();
    assert_eq!(read_users(&standby), expected);
}

#[test]
fn restores_of_partitions_complete_an_interrupted_restore_and_precede_one_without_a_time() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let restore = interrupt_restore(&cluster, &archive);
    for (partitions, pin_count) in [("0,2", 1), ("1,3", 0)] {
        cluster.run_admin_line(&format!("{restore} --partitions {partitions}")).unwrap();
        assert_eq!(count_pins(directory.path()), pin_count);
    }
    assert_eq!(
        cluster.execute_line("EXISTS rushkv:restore-progress {rushkv:restore-progress}:runs").as_integer(),
        Some(0)
    );

    // The archive lacks the latest writes when the next restore starts.
    cluster.run_admin_line("archive enable --interval 5s").unwrap();
    wait_for_archive(&cluster, &archive);
    write_users(&cluster, "second");
    let expected = read_users(&cluster);
    cluster.run_admin_line(&format!("archive restore {archive} --apply")).unwrap();
    assert_eq!(read_users(&cluster), expected);
}

#[test]
fn interrupted_restore_keeps_its_end_and_excludes_other_restores() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let first_user =
        (0..USER_COUNT).map(|index| format!("user:{index}")).find(|user| find_partition(user) == 0).unwrap();
    let earlier_time = wait_for_archive(&cluster, &archive);
    write_users(&cluster, "second");
    // The rate limit keeps the restore in the middle of this list, which is in its last partition.
    let key = (0..).map(|index| format!("large:{index}")).find(|key| find_partition(key) == 3).unwrap();
    for _ in 0..3 {
        cluster.execute_line(&format!("RPUSH {key} {}", "v".repeat(7 << 20)));
    }
    let (expected, restore) = (read_users(&cluster), format!("archive restore {archive} --apply"));
    wait_for_archive(&cluster, &archive);

    let process = start_admin(&cluster, &format!("{restore} --parallelism=1 --max-rate=64KiB"));
    let require_partial_list = || {
        ensure!(
            cluster.execute_line(&format!("LLEN {key}")).as_integer() == Some(1),
            "the list is not partial"
        );
        Ok(())
    };
    wait_until(TIMEOUT, require_partial_list).unwrap();
    let user_restore = format!("{restore} --hash-key {first_user}");
    for command in [&restore, &user_restore] {
        let message = cluster.run_admin_line(command).unwrap_err().to_string();
        assert!(message.contains("another restore of these keys is running"), "{message}");
    }
    drop(process);
    wait_for_archive(&cluster, &archive);

    let message = cluster.run_admin_line(&user_restore).unwrap_err().to_string();
    assert!(message.contains("deletions of an interrupted restore"), "{message}");
    // This changes a partition that the first restore has completed.
    cluster.run_admin_line(&format!("{user_restore} --time {earlier_time}")).unwrap();
    assert_eq!(count_pins(directory.path()), 1);
    let output = cluster.run_admin_line(&restore).unwrap();
    assert!(output.contains("had completed 2 of these partitions"), "{output}");
    assert_eq!(read_users(&cluster), expected);
    assert_eq!(cluster.execute_line(&format!("LLEN {key}")).as_integer(), Some(3));
    assert_eq!(count_pins(directory.path()), 0);
    assert_eq!(cluster.execute_line("EXISTS {rushkv:restore-progress}:runs").as_integer(), Some(0));
}

#[test]
fn restore_of_a_hash_key_is_one_transaction_and_fails_if_a_key_is_created_meanwhile() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let keys = ["first", "second"].map(|name| format!("{{inbox}}:{name}:{}", "n".repeat(60)));
    for key in &keys {
        let members: String = (0..40_000).map(|index| format!(" 0 {index}")).collect();
        cluster.execute_line(&format!("ZADD {key}{members}"));
    }
    let time = wait_for_archive(&cluster, &archive);
    let restore = format!("archive restore {archive} --time {time} --hash-key inbox --apply");
    let output = cluster.run_admin_line(&restore).unwrap();
    assert!(output.contains("hash key \"inbox\"") && output.contains(&keys[0]), "{output}");
    let versions = keys.map(|key| cluster.execute_line(&format!("RKV.VERSION {key}")).as_integer());
    assert_eq!(versions[0], versions[1]);

    // The rate limit separates the transaction from the check that follows it.
    let mut process = start_admin(&cluster, &format!("{restore} --max-rate=256KiB"));
    let mut indexes = 0..;
    let create_key = || {
        cluster.execute_line(&format!("SET {{inbox}}:message:{} text", indexes.next().unwrap()));
        process.0.try_wait()?.context("the restore runs")
    };
    assert!(!wait_until(TIMEOUT, create_key).unwrap().success());
    let message = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(message.contains("an application has created {inbox}:message:"), "{message}");
}

#[test]
fn restore_of_a_hash_key_with_an_empty_stream_changes_no_other_key() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    cluster.execute_line("XADD {inbox}:events MAXLEN 0 7-7 field value");
    let time = wait_for_archive(&cluster, &archive);
    cluster.execute_line("DEL {inbox}:events");
    // The subcommand with which a restore creates such a stream.
    cluster.execute_line("SET CREATE unrelated");
    let restore = format!("archive restore {archive} --time {time} --hash-key inbox --apply");
    let output = cluster.run_admin_line(&restore).unwrap();
    assert!(output.trim_end().ends_with("first keys: {inbox}:events"), "{output}");
    assert_eq!(cluster.execute_line("EXISTS CREATE").as_integer(), Some(1));
    assert_eq!(cluster.execute_line("EXISTS {inbox}:events").as_integer(), Some(1));
}

#[test]
fn restore_of_9000_deleted_keys_of_a_hash_key_is_one_transaction() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let keys: Vec<_> = (0..9_000).map(|index| format!("{{inbox}}:{index}")).collect();
    cluster.execute_line(&format!("MSET {} 1", keys.join(" 1 ")));
    let time = wait_for_archive(&cluster, &archive);
    cluster.execute_line(&format!("DEL {}", keys.join(" ")));
    cluster
        .run_admin_line(&format!("archive restore {archive} --time {time} --hash-key inbox --apply"))
        .unwrap();
    let read_version = |key| cluster.execute_line(&format!("RKV.VERSION {key}")).as_integer();
    let version = read_version(&keys[0]);
    assert!(version > Some(0) && keys.iter().step_by(100).all(|key| read_version(key) == version));
}

#[test]
fn restore_of_a_hash_key_replaces_the_keys_that_are_created_after_its_scan() {
    const ITEM_COUNT: usize = 1_000;
    // Creates or deletes a key, until it is restored.
    const SCRIPT: &str = "if redis.call('LLEN', KEYS[1]) < 2 and redis.call('DEL', KEYS[1]) == 0 then redis.call('RPUSH', KEYS[1], 'new') end";
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let keys: Vec<_> = (0..50).map(|index| format!("{{inbox}}:{index}")).collect();
    keys.iter()
        .for_each(|key| _ = cluster.execute_line(&format!("RPUSH {key}{}", " item".repeat(ITEM_COUNT))));
    let time = wait_for_archive(&cluster, &archive);
    for _ in 0..5 {
        cluster.execute_line(&format!("DEL {}", keys.join(" ")));
        let mut process = start_admin(
            &cluster,
            &format!("archive restore {archive} --time {time} --hash-key inbox --apply"),
        );
        let mut cycle = keys.iter().cycle();
        while process.0.try_wait().unwrap().is_none() {
            cluster.execute_command(&["EVAL", SCRIPT, "1", cycle.next().unwrap()]);
        }
        assert!(process.0.wait().unwrap().success());
        for key in &keys {
            assert_eq!(
                cluster.execute_line(&format!("LLEN {key}")).as_integer(),
                Some(ITEM_COUNT as i64),
                "{key}"
            );
        }
    }
}

#[test]
fn restore_fails_after_the_write_of_an_application_and_its_repetition_undoes_that() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let find_key = |name: &str, partition| {
        (0..).map(|index| format!("{name}:{index}")).find(|key| find_partition(key) == partition).unwrap()
    };
    let [created_key, changed_key, deleted_key] = [0, 1, 2].map(|partition| find_key("key", partition));
    cluster.execute_line(&format!("RPUSH {changed_key} item"));
    cluster.execute_line(&format!("SET {deleted_key} value EX 3600"));
    cluster.execute_line(&format!("SET {} {}", find_key("large", 3), "v".repeat(512 << 10)));
    let restore =
        format!("archive restore {archive} --time {} --apply", wait_for_archive(&cluster, &archive));
    // The rate limit keeps the restore in its last partition.
    let mut process = start_admin(&cluster, &format!("{restore} --parallelism=1 --max-rate=128KiB"));
    let require_progress = || {
        ensure!(cluster.execute_line("HLEN rushkv:restore-progress").as_integer() >= Some(3), "not finished");
        Ok(())
    };
    wait_until(TIMEOUT, require_progress).unwrap();
    cluster.execute_line(&format!("SET {created_key} value"));
    cluster.execute_line(&format!("LSET {changed_key} 0 other"));
    cluster.execute_line(&format!("DEL {deleted_key}"));
    assert!(
        !process.0.wait().unwrap().success(),
        "the restore has succeeded with the write of an application"
    );
    let message = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(message.contains("an application has changed a key"), "{message}");

    let output = cluster.run_admin_line(&restore).unwrap();
    assert!(output.contains("had completed 1 of these partitions"), "{output}");
    assert_eq!(cluster.execute_line(&format!("EXISTS {created_key}")).as_integer(), Some(0));
    assert_eq!(cluster.execute_line(&format!("LINDEX {changed_key} 0")).as_bytes(), Some(&b"item"[..]));
    assert_eq!(cluster.execute_line(&format!("EXISTS {deleted_key}")).as_integer(), Some(1));
}

#[test]
fn terminated_restore_deletes_its_rebuilt_keys() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    cluster.execute_line(&format!("SET large {}", "v".repeat(7 << 20)));
    let time = wait_for_archive(&cluster, &archive);
    cluster.execute_line("DEL large");
    let restore =
        format!("archive restore {archive} --time {time} --hash-key large --apply --max-rate=64KiB");
    let mut process = start_admin(&cluster, &restore);
    let check_key =
        || (cluster.execute_line("EXISTS large").as_integer() == Some(1)).then_some(()).context("absent");
    wait_until(TIMEOUT, check_key).unwrap();
    let count_directories = || {
        let names = cluster.directory.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.as_encoded_bytes().starts_with(b"rushkv-restore-")).count()
    };
    assert_eq!(count_directories(), 1);
    // SAFETY: The process is a child that has not been reaped.
    assert_eq!(unsafe { libc::kill(process.0.id() as i32, libc::SIGTERM) }, 0);
    assert!(!process.0.wait().unwrap().success());
    assert_eq!(count_directories(), 0);
}

#[test]
fn restore_into_its_source_needs_a_time_while_the_archive_is_disabled() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    let (earlier_state, time) = (read_users(&cluster), wait_for_archive(&cluster, &archive));
    cluster.run_admin_line("archive disable").unwrap();
    write_users(&cluster, "second");
    let (later_state, restore) = (read_users(&cluster), format!("archive restore {archive} --apply"));
    let message = cluster.run_admin_line(&restore).unwrap_err().to_string();
    assert!(message.contains("pass a --time"), "{message}");
    assert_eq!(read_users(&cluster), later_state);
    cluster.run_admin_line(&format!("{restore} --time {time}")).unwrap();
    assert_eq!(read_users(&cluster), earlier_state);
}

#[test]
fn restore_of_a_prefix_rebuilds_only_the_partitions_with_a_selected_key() {
    let directory = create_memory_directory();
    let cluster = start_archived_cluster(&[format!("archive={}", directory.path().display())]);
    let archive = format!("--archive={}", directory.path().display());
    cluster.execute_line("SET key value");
    wait_for_archive(&cluster, &archive);
    // A rebuild fails without its scratch directory.
    for partition in 0..4 {
        let options = format!(
            "--prefix key --partitions {partition} --scratch-dir {}/absent",
            directory.path().display()
        );
        let result = cluster.run_admin_line(&format!("archive restore {archive} {options}"));
        assert_eq!(result.is_err(), partition == find_partition("key"), "{result:?}");
    }
}

#[test]
fn restore_exceeds_the_versions_of_keys_that_were_deleted_before_the_snapshot() {
    let directory = create_memory_directory();
    let option = format!("archive={}", directory.path().display());
    let start_cluster = |extra_arguments| {
        SecureCluster::start(ClusterSettings {
            server_count: 3,
            manager_count: 1,
            partition_count: 1,
            extra_arguments,
        })
    };
    let source = start_cluster(vec![format!("--server-option={option}")]);
    let version_ahead = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(30 * 86_400)).as_micros();
    source.execute_line(&format!("RKV.ADVANCE key {version_ahead} 0"));
    source.execute_line("SET key 1");
    let source_version = source.execute_line("RKV.VERSION key").as_integer().unwrap();
    source.execute_line("DEL key");
    wait_until(TIMEOUT, || source.run_admin_line("verify")).unwrap();
    source.run_admin_line("archive enable --interval 200ms").unwrap();
    wait_for_archive(&source, &format!("--{option}"));
    drop(source);

    let target = start_cluster(Vec::new());
    target.run_admin_line(&format!("archive restore --{option} --apply")).unwrap();
    target.execute_line("SET key 2");
    assert!(target.execute_line("RKV.VERSION key").as_integer().unwrap() > source_version);
}

#[test]
fn error_names_an_untrusted_certificate_of_the_bucket() {
    let settings = ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 1,
        extra_arguments: Vec::new(),
    };
    let cluster = SecureCluster::start(settings);
    // A private authority has signed the certificate of this server.
    let (path, address) = (cluster.directory.path().join("bucket.toml"), &cluster.list_addresses()[0]);
    let keys = "access-key-id = 'id'\nsecret-access-key = 'secret'\nregion = 'local'";
    fs::write(&path, format!("{keys}\nendpoint = 'https://{address}'")).unwrap();
    let line = format!("archive status --archive=s3://bucket --archive-credentials={}", path.display());
    let message = cluster.run_admin_line(&line).unwrap_err().to_string();
    assert!(message.contains("invalid peer certificate"), "{message}");
}

#[test]
fn archive_of_release_0_4_0_is_restored() {
    let directory = create_memory_directory();
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/compatibility/archive-b4d1120.tar.xz");
    assert!(Command::new("tar").arg("-xf").arg(fixture).current_dir(&directory).status().unwrap().success());
    let cluster = SecureCluster::start(ClusterSettings {
        server_count: 3,
        manager_count: 1,
        partition_count: 3,
        extra_arguments: Vec::new(),
    });
    let restore = format!("archive restore --archive={} --apply", directory.path().display());
    for (time_option, value, list_length, stream_length) in
        [("", "second", 1, 1), (" --time 2027-01-10T12:42:40.175Z", "first", 2, 0)]
    {
        cluster.run_admin_line(&format!("{restore}{time_option}")).unwrap();
        assert_eq!(cluster.execute_line("GET string:0").as_bytes(), Some(value.as_bytes()));
        let counts = ["LLEN list", "XLEN stream", "HLEN hash", "EXISTS string:1", "EXISTS string:19"]
            .map(|command| cluster.execute_line(command).as_integer().unwrap());
        assert_eq!(counts, [list_length, stream_length, 1, 0, 1]);
    }
}
