//! A server whose files are damaged is rebuilt from the other members, but only once they can do without it.

mod common;

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use common::{PlainClient, TIMEOUT, TestCluster, execute_on_primary, wait_until};
use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_types::storage::{Engine, Scan, WriteBatch};

const DAMAGED_SERVER: &str = "server-0";
const KEY_COUNT: usize = 2000;

fn build_value(index: usize) -> String {
    (0..20_u64)
        .map(|part| format!("{:x}", (index as u64 * 20 + part).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
        .collect()
}

/// Sends one command per key of the hash key `t` to the server that answers for it.
fn execute_for_keys(cluster: &TestCluster, build_command: impl Fn(usize) -> String) -> Vec<String> {
    let commands: Vec<String> = (0..KEY_COUNT).map(build_command).collect();
    let mut addresses = cluster.list_addresses().into_iter().cycle();
    let attempt = || {
        let replies = PlainClient::connect(&addresses.next().unwrap()).execute_pipeline(&commands);
        ensure!(replies.iter().all(|reply| !reply.starts_with('-')), "the first reply is {}", replies[0]);
        Ok(replies)
    };
    wait_until(TIMEOUT, attempt).unwrap()
}

/// Returns the size and the path of the table that holds the keys.
fn find_largest_table(cluster: &TestCluster) -> (u64, PathBuf) {
    let entries = fs::read_dir(cluster.get_node(DAMAGED_SERVER).data_dir.join("engine")).unwrap();
    let tables =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("sst".as_ref()));
    tables.filter_map(|path| Some((fs::metadata(&path).ok()?.len(), path))).max().unwrap()
}

fn write_keys_to_tables(cluster: &TestCluster) {
    execute_for_keys(cluster, |index| format!("SET {{t}}:{index} {}", build_value(index)));
    cluster.checkpoint_all_members();
}

/// Writes the keys, damages their table, and waits for the exit of the damaged server.
fn damage_table_and_wait_for_exit(cluster: &mut TestCluster) {
    write_keys_to_tables(cluster);
    wait_for_damage_report(cluster, |cluster| {
        // A compaction that has already read the table replaces it with an intact one.
        let (size_bytes, path) = find_largest_table(cluster);
        OpenOptions::new().write(true).open(path)?.write_all_at(&[0xa5; 64], size_bytes / 2)
    });
}

/// Runs `damage_files` and a comparison, which reads the tables, until the damaged server has exited.
fn wait_for_damage_report(
    cluster: &mut TestCluster,
    damage_files: impl Fn(&TestCluster) -> std::io::Result<()>,
) {
    let attempt = || {
        damage_files(cluster)?;
        drop(cluster.run_admin(&["verify"]));
        ensure!(cluster.list_crashed_nodes() == [DAMAGED_SERVER], "{DAMAGED_SERVER} is still running");
        Ok(())
    };
    wait_until(TIMEOUT, attempt).unwrap();
    assert!(cluster.get_node(DAMAGED_SERVER).data_dir.join("log/damaged").exists());
    cluster.accept_exit(DAMAGED_SERVER);
}

/// Acts as the supervisor of a server that is in quarantine, and checks the rebuilt store.
fn assert_repair(cluster: &mut TestCluster) {
    let attempt = || {
        ensure!(cluster.list_crashed_nodes() == [DAMAGED_SERVER], "{DAMAGED_SERVER} has not been released");
        Ok(())
    };
    wait_until(TIMEOUT, attempt).unwrap();
    cluster.accept_exit(DAMAGED_SERVER);
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_all_keys(cluster);
}

/// Requires three equal members of each partition, and the values of [`write_keys_to_tables`].
fn assert_all_keys(cluster: &TestCluster) {
    wait_until(TIMEOUT, || cluster.wait_until_healthy(TIMEOUT).and_then(|_| cluster.run_admin(&["verify"])))
        .unwrap();
    let replies = execute_for_keys(cluster, |index| format!("GET {{t}}:{index}"));
    assert!(replies.iter().enumerate().all(|(index, reply)| reply.contains(&build_value(index))));
}

#[test]
fn damaged_store_is_rebuilt_from_the_other_members() {
    let mut cluster = TestCluster::start(3);
    damage_table_and_wait_for_exit(&mut cluster);
    // A mount point has this subdirectory.
    fs::create_dir(cluster.get_node(DAMAGED_SERVER).data_dir.join("engine/lost+found")).unwrap();
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_repair(&mut cluster);
}

#[test]
fn repair_keeps_the_saved_items_of_pops() {
    let mut cluster = TestCluster::start(3);
    let partition_count = cluster.fetch_status().unwrap().partitions.len() as u32;
    damage_table_and_wait_for_exit(&mut cluster);
    common::saved_returns::save_return(&cluster.get_node(DAMAGED_SERVER).data_dir, partition_count);
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_repair(&mut cluster);
    let require_dead_letter = || {
        let reply = execute_on_primary(&cluster.list_addresses()[0], "HVALS {q}:rkv-undelivered");
        ensure!(reply == "[item]", "the dead letters are {reply}");
        Ok(())
    };
    wait_until(TIMEOUT, require_dead_letter).unwrap();
}

#[test]
fn table_that_is_deleted_from_an_idle_server_is_noticed_without_a_read() {
    let mut cluster = TestCluster::start(3);
    write_keys_to_tables(&cluster);
    let (table_bytes, _) = find_largest_table(&cluster);
    let attempt = || {
        // A compaction that has already opened the table replaces it with an intact one.
        for entry in fs::read_dir(cluster.get_node(DAMAGED_SERVER).data_dir.join("engine"))? {
            let path = entry?.path();
            if path.extension() == Some("sst".as_ref()) && path.metadata()?.len() > table_bytes / 2 {
                fs::remove_file(path)?;
            }
        }
        ensure!(cluster.list_crashed_nodes() == [DAMAGED_SERVER], "{DAMAGED_SERVER} is still running");
        Ok(())
    };
    wait_until(TIMEOUT, attempt).unwrap();
    cluster.accept_exit(DAMAGED_SERVER);
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_repair(&mut cluster);
}

#[test]
fn damaged_store_is_kept_while_a_partition_has_one_working_member() {
    let mut cluster = TestCluster::start(3);
    damage_table_and_wait_for_exit(&mut cluster);
    let (_, table_path) = find_largest_table(&cluster);
    cluster.kill_nodes(&["server-1"]).unwrap();
    // The manager counts a server as working for 1 s after its last heartbeat.
    std::thread::sleep(Duration::from_secs(2));
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    assert!(cluster.list_crashed_nodes().is_empty() && table_path.exists());
    cluster.restart_nodes(&["server-1"]).unwrap();
    assert_repair(&mut cluster);
}

/// Restarts the server with `arguments`, and with the failure of `failing_calls.c` that `macro_name` selects.
fn restart_with_failing_calls(cluster: &mut TestCluster, macro_name: &str, arguments: &[&str]) {
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/common/failing_calls.c");
    let library_path = cluster.get_directory().join("failing_calls.so");
    let mut compiler = Command::new("cc");
    compiler
        .args(["-shared", "-fPIC", "-D", macro_name, "-o"])
        .arg(&library_path)
        .arg(source_path)
        .arg("-ldl");
    assert!(compiler.status().unwrap().success());
    cluster.kill_nodes(&[DAMAGED_SERVER]).unwrap();
    let adjust_command = |command: &mut Command| _ = command.args(arguments).env("LD_PRELOAD", &library_path);
    cluster.restart_adjusted_nodes(&[DAMAGED_SERVER], adjust_command).unwrap();
}

#[test]
fn store_with_a_bad_sector_is_rebuilt() {
    let mut cluster = TestCluster::start(3);
    write_keys_to_tables(&cluster);
    restart_with_failing_calls(&mut cluster, "BAD_SECTOR", &[]);
    wait_for_damage_report(&mut cluster, |_| Ok(()));
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_repair(&mut cluster);
}

#[test]
fn store_with_a_missing_or_unreadable_file_is_rebuilt() {
    let mut cluster = TestCluster::start(3);
    for (name_part, is_unreadable) in
        [("MANIFEST", false), ("CURRENT", false), (".sst", false), ("MANIFEST", true)]
    {
        println!("engine/*{name_part}*, is_unreadable: {is_unreadable}");
        write_keys_to_tables(&cluster);
        cluster.kill_nodes(&[DAMAGED_SERVER]).unwrap();
        for entry in fs::read_dir(cluster.get_node(DAMAGED_SERVER).data_dir.join("engine")).unwrap() {
            let entry = entry.unwrap();
            if entry.file_name().to_string_lossy().contains(name_part) {
                fs::remove_file(entry.path()).unwrap();
                if is_unreadable {
                    // A read of a process's own memory at the unmapped address 0 fails with EIO.
                    std::os::unix::fs::symlink("/proc/self/mem", entry.path()).unwrap();
                }
            }
        }
        cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
        wait_for_damage_report(&mut cluster, |_| Ok(()));
        cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
        assert_repair(&mut cluster);
    }
}

#[test]
fn start_without_the_engine_or_the_log_destroys_neither() {
    let servers = ["server-0", "server-1", "server-2"];
    for subdirectory in ["engine", "log"] {
        let mut cluster = TestCluster::start(3);
        execute_for_keys(&cluster, |index| format!("SET {{t}}:{index} {}", build_value(index)));
        cluster.kill_nodes(&servers).unwrap();
        let directories = servers.map(|name| cluster.get_node(name).data_dir.clone());
        for directory in &directories {
            fs::rename(directory.join(subdirectory), directory.join("unmounted")).unwrap();
        }
        cluster.restart_nodes(&servers).unwrap();
        let require_exits = || {
            ensure!(
                cluster.list_crashed_nodes().len() == servers.len(),
                "a server runs without {subdirectory}/"
            );
            Ok(())
        };
        wait_until(TIMEOUT, require_exits).unwrap();
        for (name, directory) in servers.iter().zip(&directories) {
            cluster.accept_exit(name);
            fs::remove_file(directory.join("log/damaged")).unwrap();
            fs::remove_dir_all(directory.join(subdirectory)).unwrap();
            fs::rename(directory.join("unmounted"), directory.join(subdirectory)).unwrap();
        }
        cluster.restart_nodes(&servers).unwrap();
        assert_all_keys(&cluster);
    }
}

#[test]
fn engine_from_before_a_snapshot_that_the_log_installs_is_repaired() {
    let (mut cluster, managers) = (TestCluster::start(3), ["manager-0", "manager-1", "manager-2"]);
    write_keys_to_tables(&cluster);
    // Without managers, the new store gets no snapshot.
    cluster.kill_nodes(&managers).unwrap();
    cluster.kill_nodes(&[DAMAGED_SERVER]).unwrap();
    cluster.wipe_node(DAMAGED_SERVER).unwrap();
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    let [engine_path, image_path, log_path] =
        ["engine", "image", "log"].map(|name| cluster.get_node(DAMAGED_SERVER).data_dir.join(name));
    let require_store = || {
        let mut entries = fs::read_dir(&log_path)?.flatten();
        ensure!(
            entries.any(|entry| entry.file_name().to_string_lossy().starts_with("store-")),
            "the store is not created yet"
        );
        Ok(())
    };
    wait_until(TIMEOUT, require_store).unwrap();
    assert!(Command::new("cp").arg("-r").args([&engine_path, &image_path]).status().unwrap().success());
    cluster.restart_nodes(&managers).unwrap();
    let require_snapshot = || {
        // The values have 640 kB.
        ensure!(find_largest_table(&cluster).0 > 100_000, "the snapshot has not arrived");
        cluster.wait_until_healthy(TIMEOUT)
    };
    wait_until(TIMEOUT, require_snapshot).unwrap();
    cluster.kill_nodes(&[DAMAGED_SERVER]).unwrap();
    fs::remove_dir_all(&engine_path).unwrap();
    fs::rename(image_path, engine_path).unwrap();
    cluster.restart_nodes(&[DAMAGED_SERVER]).unwrap();
    assert_all_keys(&cluster);
}

#[test]
fn transient_errors_of_io_uring_are_no_storage_failure() {
    let mut cluster = TestCluster::start(3);
    restart_with_failing_calls(&mut cluster, "BUSY_RING", &["--io-uring"]);
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    write_keys_to_tables(&cluster);
    cluster.wait_until_healthy(TIMEOUT).unwrap();
}

#[test]
fn backup_names_an_inconsistent_collection_and_stops_no_server() {
    let mut cluster = TestCluster::start(3);
    let address = cluster.list_addresses().remove(0);
    execute_on_primary(&address, "HSET profile city Paris name lost-value");
    cluster.checkpoint_all_members();
    let servers = ["server-0", "server-1", "server-2"];
    cluster.kill_nodes(&servers).unwrap();
    for server in servers {
        let settings = EngineSettings {
            block_cache_bytes: 4 << 20,
            metadata_bytes: 4 << 20,
            checkpoint_bytes: 4 << 20,
            uses_direct_io: false,
        };
        let engine = RocksEngine::open(&cluster.get_node(server).data_dir.join("engine"), settings).unwrap();
        let mut batch = WriteBatch::default();
        let mut delete_field = |key: &[u8], value: &[u8]| {
            if value == b"lost-value" {
                batch.push_operation(&[key], None);
            }
            true
        };
        engine
            .scan_range(Scan { start: &[1], end: &[2], is_reverse: false, snapshot: None }, &mut delete_field)
            .unwrap();
        engine.write_batch(&batch).unwrap();
    }
    cluster.restart_nodes(&servers).unwrap();
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    let run_backup =
        |name| cluster.run_admin(&["backup", cluster.get_directory().join(name).to_str().unwrap()]);
    let error = run_backup("first-backup").unwrap_err().to_string();
    assert!(error.contains(r#"the key "profile" has 1 members, expected 2"#), "{error}");
    assert_eq!(execute_on_primary(&address, "DEL profile"), "1");
    run_backup("second-backup").unwrap();
    assert!(cluster.list_crashed_nodes().is_empty());
}

#[test]
fn data_loss_is_refused_while_the_last_copy_is_in_quarantine() {
    let mut cluster = TestCluster::start(3);
    damage_table_and_wait_for_exit(&mut cluster);
    let other_servers = ["server-1", "server-2"];
    cluster.kill_nodes(&other_servers).unwrap();
    other_servers.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    // The manager counts a server as working for 1 s after its last heartbeat.
    std::thread::sleep(Duration::from_secs(2));
    cluster.restart_nodes(&[DAMAGED_SERVER, other_servers[0], other_servers[1]]).unwrap();
    let require_refusal = || {
        let result = cluster.run_admin(&["recover"]).map_err(|error| format!("{error:#}"));
        ensure!(matches!(&result, Err(message) if message.contains("damaged table")), "{result:?}");
        Ok(())
    };
    wait_until(TIMEOUT, require_refusal).unwrap();
    cluster.run_admin(&["remove", &cluster.get_node(DAMAGED_SERVER).address]).unwrap();
    wait_until(TIMEOUT, || cluster.accept_data_loss(&[])).unwrap();
    let require_service = || {
        ensure!(
            cluster.fetch_status()?.partitions.iter().all(|partition| partition.is_serving),
            "not serving"
        );
        Ok(())
    };
    wait_until(TIMEOUT, require_service).unwrap();
    // The quarantine asks for its release every 200 ms.
    std::thread::sleep(Duration::from_secs(1));
    assert!(
        cluster.get_node(DAMAGED_SERVER).data_dir.join("log/damaged").exists(),
        "the last copy is released"
    );
}
