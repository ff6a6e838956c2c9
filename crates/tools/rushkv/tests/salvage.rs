//! A store that has lost a table serves its complete slots, and keeps the rest for an export.

mod common;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{bail, ensure};
use common::{TIMEOUT, TestCluster, execute_on_primary, wait_until};
use rushkv_engine::{EngineSettings, RocksEngine, remove_lost_tables};
use rushkv_manager::admin::AdminReply;
use rushkv_replication::{DataModel, ReplicationSettings, read_store, salvage_replicas};
use rushkv_runtime::FileDisk;
use rushkv_store::{apply_payloads, decode_version, remove_damaged_slots};
use rushkv_types::storage::{Engine, REPLICA_PREFIX_BYTES, Scan, Storage, WriteBatch};
use rushkv_types::{EntryId, PartitionId, Random, StoreInfo, compute_slot};

const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];
const KEY_COUNT: u64 = 160;
const PARTITION_COUNT: usize = 32;
const ENGINE_SETTINGS: EngineSettings = EngineSettings {
    block_cache_bytes: 4 << 20,
    metadata_bytes: 4 << 20,
    checkpoint_bytes: 4 << 20,
    uses_direct_io: false,
};

/// Returns about 48 kB that no compaction can compress, so that the keys fill several shards.
fn build_value(index: u64) -> String {
    let mut random = Random::new(index);
    (0..3_000).map(|_| format!("{:x}", random.draw_u64())).collect()
}

/// Writes the keys, overwrites half of them in newer tables, adds keys that only the log has, and kills the servers.
fn create_stopped_cluster(last_commands: &[&str]) -> TestCluster {
    let mut cluster = TestCluster::start(3);
    let address = cluster.list_addresses().remove(0);
    for is_overwrite in [false, true] {
        for index in (0..KEY_COUNT).filter(|index| !is_overwrite || index % 2 == 0) {
            let seed = if !is_overwrite && index % 2 == 0 { KEY_COUNT + index } else { index };
            execute_on_primary(&address, &format!("SET key{index} {}", build_value(seed)));
        }
        cluster.checkpoint_all_members();
    }
    for index in 0..KEY_COUNT {
        execute_on_primary(&address, &format!("SET {{key{index}}}:logged {index}"));
    }
    last_commands.iter().for_each(|command| _ = execute_on_primary(&address, command));
    cluster.wait_until_healthy(TIMEOUT).unwrap();
    cluster.kill_nodes(&SERVERS).unwrap();
    cluster
}

#[derive(Default, PartialEq)]
struct StoreContents {
    /// The keys and values of each replica, by its prefix.
    replicas: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The applied entry and the later payloads.
    logs: BTreeMap<PartitionId, (EntryId, Vec<Vec<u8>>)>,
}

fn read_contents(directory: &Path) -> StoreContents {
    let engine = RocksEngine::open(&directory.join("engine"), ENGINE_SETTINGS).unwrap();
    let mut contents = StoreContents::default();
    let mut record_entry = |key: &[u8], value: &[u8]| {
        contents
            .replicas
            .entry(key[..REPLICA_PREFIX_BYTES].to_vec())
            .or_default()
            .extend([key, value].concat());
        true
    };
    engine
        .scan_range(Scan { start: &[1], end: &[2], is_reverse: false, snapshot: None }, &mut record_entry)
        .unwrap();
    let store =
        read_store(Storage { disk: &FileDisk::new(&directory.join("log")), engine: &engine }).unwrap();
    for partition in (0..PARTITION_COUNT).map(|index| PartitionId(index as _)) {
        if let Some((applied, entries)) = store.get_entries(partition) {
            let payloads = entries.iter_entries().map(|(_, payload)| payload.to_vec()).collect();
            contents.logs.insert(partition, (applied, payloads));
        }
    }
    contents
}

/// Salvages a copy of the store `source` without the table `name`, and checks it. Returns the number of complete replicas.
fn check_salvage(source: &Path, expected: &StoreContents, name: &str, is_truncated: bool) -> usize {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        Command::new("cp")
            .arg("-r")
            .args([&source.join("engine"), &source.join("log"), directory.path()])
            .status()
            .unwrap()
            .success()
    );
    let (engine_path, disk) = (directory.path().join("engine"), FileDisk::new(&directory.path().join("log")));
    match is_truncated {
        true => OpenOptions::new().write(true).open(engine_path.join(name)).unwrap().set_len(100).unwrap(),
        false => fs::remove_file(engine_path.join(name)).unwrap(),
    }
    let settings = ReplicationSettings::new(StoreInfo::default(), Vec::new());
    let (model, mut partitions) = (DataModel { apply_payloads, remove_damaged_slots }, Vec::new());
    remove_lost_tables(&engine_path, ENGINE_SETTINGS, decode_version, |engine, lost_tables| {
        partitions = salvage_replicas(&settings, model, Storage { disk: &disk, engine }, lost_tables, 1)?;
        Ok(())
    })
    .unwrap();
    let StoreContents { replicas, logs } = read_contents(directory.path());
    assert_eq!(logs.len(), PARTITION_COUNT, "replicas without {name}");
    assert!(
        partitions.iter().all(|partition| expected.logs[partition] == logs[partition]),
        "a log differs without {name}"
    );
    let equal_count =
        replicas.iter().filter(|(prefix, data)| expected.replicas.get(*prefix) == Some(data)).count();
    assert!(equal_count >= partitions.len(), "data differs without {name}");
    partitions.len()
}

/// Returns the result of [`check_salvage`] and the name of each table.
fn check_each_table(directory: &Path) -> Vec<(usize, String)> {
    let expected = read_contents(directory);
    let names = fs::read_dir(directory.join("engine"))
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let results: Vec<_> = (names.filter(|name| name.ends_with(".sst")).enumerate())
        .map(|(index, name)| (check_salvage(directory, &expected, &name, index % 2 == 0), name))
        .collect();
    println!("the kept replicas without each table: {results:?}");
    results
}

#[test]
fn table_that_becomes_readable_during_a_salvage_still_counts_as_lost() {
    let directory = tempfile::tempdir().unwrap();
    let (engine_path, saved_path) = (directory.path().join("engine"), directory.path().join("table"));
    let mut batch = WriteBatch::default();
    batch.push_operation(&[b"\0key"], Some(b"value"));
    RocksEngine::open(&engine_path, ENGINE_SETTINGS).unwrap().write_batch(&batch).unwrap();
    let mut paths = fs::read_dir(&engine_path).unwrap().map(|entry| entry.unwrap().path());
    let table_path = paths.find(|path| path.extension() == Some("sst".as_ref())).unwrap();
    fs::rename(&table_path, &saved_path).unwrap();
    let mut result = None;
    remove_lost_tables(&engine_path, ENGINE_SETTINGS, decode_version, |engine, lost_tables| {
        fs::rename(&saved_path, &table_path).unwrap();
        result = Some((engine.get_value(b"\0key")?, lost_tables.may_hold_latest_value(b"\0key")?));
        Ok(())
    })
    .unwrap();
    assert_eq!(result, Some((None, true)));
}

/// Empties all stopped servers but the first, and starts that one with a salvage after it has found its damage.
fn salvage_last_copy(cluster: &mut TestCluster) {
    let directory = cluster.get_node(SERVERS[0]).data_dir.clone();
    SERVERS[1..].iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.restart_nodes(&SERVERS).unwrap();
    let require_exit = || {
        ensure!(cluster.list_crashed_nodes() == SERVERS[..1], "{} is still running", SERVERS[0]);
        Ok(())
    };
    wait_until(TIMEOUT, require_exit).unwrap();
    cluster.accept_exit(SERVERS[0]);
    fs::rename(directory.join("log/damaged"), directory.join("log/salvage")).unwrap();
    cluster.restart_nodes(&SERVERS[..1]).unwrap();
}

/// Exports the superseded replicas, and returns the concatenation of their files `name`.
fn read_exports(cluster: &TestCluster, name: &str) -> String {
    let directory = cluster.get_directory().join(format!("export-{name}"));
    cluster.run_admin(&["superseded", "export", directory.to_str().unwrap()]).unwrap();
    directory
        .read_dir()
        .unwrap()
        .map(|entry| fs::read_to_string(entry.unwrap().path().join(name)).unwrap())
        .collect()
}

fn list_files(directory: &Path, is_selected: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| is_selected(path.file_name().unwrap().to_str().unwrap())).collect()
}

#[test]
fn store_without_a_manifest_and_a_catalog_exports_its_latest_values_and_its_whole_log() {
    let mut cluster = create_stopped_cluster(&["RPUSH queue a b", "LPUSH queue c", "RPOP queue"]);
    let directory = cluster.get_node(SERVERS[0]).data_dir.clone();
    fs::remove_file(directory.join("log/catalog")).unwrap();
    for path in list_files(&directory.join("engine"), |name| name.starts_with("MANIFEST-")) {
        fs::remove_file(path).unwrap();
    }
    salvage_last_copy(&mut cluster);
    let require_replicas = || {
        let list = cluster.run_admin(&["superseded"])?;
        ensure!(list.contains("lost catalog"), "{list}");
        Ok(())
    };
    wait_until(TIMEOUT, require_replicas).unwrap();
    let (commands, details) =
        (read_exports(&cluster, "partition-00000.resp"), read_exports(&cluster, "details.jsonl"));
    for index in 0..KEY_COUNT {
        assert!(commands.contains(&build_value(index)), "the export lacks the value of key{index}");
        assert!(
            commands.contains(&format!("{{key{index}}}:logged")),
            "the export lacks the log of key{index}"
        );
    }
    for expected in [r#""op":"lost_blocks""#, r#""written":[[-65536,"c"]]"#, r#""removed":[65536]"#] {
        assert!(details.contains(expected), "the details lack {expected}");
    }
    assert!(!list_files(&directory.join("engine/damaged"), |name| name.ends_with(".sst")).is_empty());
}

#[test]
fn salvage_before_the_finalization_supersedes_each_affected_replica() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/compatibility/bdb8bec.tar.xz");
    assert!(
        Command::new("tar")
            .arg("-xf")
            .arg(fixture)
            .arg("-C")
            .arg(directory.path())
            .status()
            .unwrap()
            .success()
    );
    let directory = directory.path().join("data/server-0");
    let (engine_path, disk) = (directory.join("engine"), FileDisk::new(&directory.join("log")));
    let expected = read_contents(&directory);
    let paths = list_files(&engine_path, |name| name.ends_with(".sst"));
    let path = paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(b"corrupt", 100_000).unwrap();
    let settings = ReplicationSettings::new(StoreInfo::default(), Vec::new());
    remove_lost_tables(&engine_path, ENGINE_SETTINGS, decode_version, |engine, lost_tables| {
        let model = DataModel { apply_payloads, remove_damaged_slots };
        salvage_replicas(&settings, model, Storage { disk: &disk, engine }, lost_tables, 1).map(drop)
    })
    .unwrap();

    let contents = read_contents(&directory);
    assert!(contents.logs.len() < expected.logs.len());
    assert!(
        expected.replicas.keys().all(|prefix| contents.replicas.contains_key(prefix)),
        "a replica is deleted"
    );
    let engine = RocksEngine::open(&engine_path, ENGINE_SETTINGS).unwrap();
    let store = read_store(Storage { disk: &disk, engine: &engine }).unwrap();
    assert!(store.versions.has_extensible_storage() && store.iter_superseded().count() > 0);
}

#[test]
fn corrupt_block_loses_only_its_own_keys() {
    let directory = tempfile::tempdir().unwrap();
    let build_key = |index: u32| [&[1; 17][..], &index.to_be_bytes()].concat();
    let engine = RocksEngine::open(directory.path(), ENGINE_SETTINGS).unwrap();
    // The second table overwrites the even keys, deletes the first ten by a range, and one by itself.
    let mut batches = [WriteBatch::default(), WriteBatch::default()];
    batches[1].delete_range(build_key(0)..build_key(10));
    for index in 0..1_000 {
        batches[0].push_operation(&[&build_key(index)], Some(b"old"));
        if index >= 10 && index % 2 == 0 {
            batches[1].push_operation(&[&build_key(index)], (index != 10).then_some(&[7; 1_000]));
        }
    }
    batches.iter().for_each(|batch| engine.write_batch(batch).unwrap());
    drop(engine);
    let paths = list_files(directory.path(), |name| name.ends_with(".sst"));
    let path = paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let file = OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(b"corrupt", path.metadata().unwrap().len() / 2).unwrap();

    let mut lost_indexes = Vec::new();
    remove_lost_tables(directory.path(), ENGINE_SETTINGS, decode_version, |_, lost_tables| {
        lost_indexes.extend(
            (0..1_000).filter(|&index| lost_tables.overlaps_range(&(build_key(index)..build_key(index + 1)))),
        );
        Ok(())
    })
    .unwrap();
    assert!((1..100).contains(&lost_indexes.len()), "{lost_indexes:?}");
    let engine = RocksEngine::open(directory.path(), ENGINE_SETTINGS).unwrap();
    for index in (0..1_000).filter(|index| !lost_indexes.contains(index)) {
        let expected = (index > 10).then(|| if index % 2 == 0 { vec![7; 1_000] } else { b"old".to_vec() });
        assert_eq!(engine.get_value(&build_key(index)).unwrap(), expected, "key {index}");
    }
    assert!(directory.path().join("damaged").join(path.file_name().unwrap()).exists());
}

#[test]
fn last_copy_without_a_table_loses_exactly_the_slots_that_the_operator_accepts() {
    let mut cluster = create_stopped_cluster(&[]);
    let directory = cluster.get_node(SERVERS[0]).data_dir.clone();
    // Some table holds the latest catalog.
    let results = check_each_table(&directory);
    assert!(results.iter().all(|(complete_count, _)| *complete_count > 0), "one table affects all replicas");
    let partial_results =
        results.iter().filter(|(complete_count, _)| (1..PARTITION_COUNT).contains(complete_count));
    let (_, name) = partial_results.min().expect("no table holds only some replicas");

    fs::remove_file(directory.join("engine").join(name)).unwrap();
    salvage_last_copy(&mut cluster);
    let list_lost_slots = || match serde_json::from_str(&cluster.run_admin(&["recover", "--json"])?)? {
        AdminReply::Recovery { partitions, plan: Some(_), .. } if partitions.len() == PARTITION_COUNT => {
            Ok(Vec::from_iter(partitions.into_iter().flat_map(|recovery| recovery.lost_slots)))
        }
        reply => bail!("{reply:?}"),
    };
    let lost_slots = wait_until(TIMEOUT, list_lost_slots).unwrap();
    let require_advice = || {
        let status = cluster.run_admin(&["status"])?;
        let problem = status.lines().find(|line| line.contains("lacks the slots of a damaged table"));
        ensure!(problem.is_some_and(|problem| problem.contains("; restore a member's disk")), "{status}");
        Ok(())
    };
    wait_until(TIMEOUT, require_advice).unwrap();
    wait_until(TIMEOUT, || cluster.accept_data_loss(&[])).unwrap();
    wait_until(TIMEOUT, || cluster.wait_until_healthy(TIMEOUT).and_then(|_| cluster.run_admin(&["verify"])))
        .unwrap();

    let export = read_exports(&cluster, "partition-00000.resp");
    let (address, mut kept_count) = (cluster.list_addresses().remove(0), 0);
    for index in 0..KEY_COUNT {
        let reply = execute_on_primary(&address, &format!("MGET key{index} {{key{index}}}:logged"));
        if lost_slots.iter().any(|slots| slots.contains(&compute_slot(format!("key{index}").as_bytes()))) {
            assert_eq!(reply, "[nil nil]");
            assert!(export.contains(&format!("{{key{index}}}:logged")), "the export lacks key{index}");
        } else {
            assert!(
                reply == format!("[{} {index}]", build_value(index)),
                "key{index} is outdated or missing"
            );
            kept_count += 2;
        }
    }
    assert!((1..2 * KEY_COUNT).contains(&kept_count), "{kept_count} keys remain without {lost_slots:?}");
    assert_eq!(execute_on_primary(&address, "RKV.DBSIZE"), kept_count.to_string());
}
