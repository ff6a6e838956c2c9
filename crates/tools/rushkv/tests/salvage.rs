//! A store that has lost a table keeps its complete replicas, and no part of any other.

mod common;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use common::{TIMEOUT, TestCluster, execute_on_primary, wait_until};
use rushkv_engine::{EngineSettings, RocksEngine, remove_lost_tables};
use rushkv_replication::{ReplicationSettings, discard_incomplete_replicas, read_store};
use rushkv_runtime::FileDisk;
use rushkv_types::storage::{Engine, REPLICA_PREFIX_BYTES, Scan, Storage, StorageError, WriteBatch};
use rushkv_types::{EntryId, PartitionId, Random, StoreInfo};

const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];
const KEY_COUNT: u64 = 160;
const PARTITION_COUNT: usize = 32;
const ENGINE_SETTINGS: EngineSettings =
    EngineSettings { block_cache_bytes: 8 << 20, checkpoint_bytes: 4 << 20, uses_direct_io: false };

/// Returns about 48 kB that no compaction can compress, so that the keys fill several shards.
fn build_value(index: u64) -> String {
    let mut random = Random::new(index);
    (0..3_000).map(|_| format!("{:x}", random.draw_u64())).collect()
}

/// Writes the keys, overwrites half of them in newer tables, adds keys that only the log has, and kills the servers.
fn create_stopped_cluster() -> TestCluster {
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

/// Salvages a copy of the store `source` without the table `name`, and checks it. Returns the number of kept replicas.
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
    let result = remove_lost_tables(&engine_path, ENGINE_SETTINGS, |engine, lost_tables| {
        discard_incomplete_replicas(&settings, Storage { disk: &disk, engine }, lost_tables, 1).map(drop)
    });
    if let Err(error) = result {
        assert_eq!(error, StorageError::DamagedTable("no replica is known to be complete".to_owned()));
        fs::copy(source.join("engine").join(name), engine_path.join(name)).unwrap();
        assert!(read_contents(directory.path()) == *expected, "the refusal for {name} has changed the store");
        return 0;
    }
    let StoreContents { replicas, logs } = read_contents(directory.path());
    assert!(
        replicas.iter().all(|(prefix, data)| expected.replicas[prefix] == *data),
        "data differs without {name}"
    );
    assert!(
        logs.iter().all(|(partition, log)| expected.logs[partition] == *log),
        "a log differs without {name}"
    );
    assert_eq!(replicas.len(), logs.len(), "replicas with keys and with a log, without {name}");
    logs.len()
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
#[should_panic(expected = "one table costs all replicas")]
fn known_issue_salvage_needs_the_table_with_the_latest_catalog() {
    let cluster = create_stopped_cluster();
    let results = check_each_table(&cluster.get_node(SERVERS[0]).data_dir);
    drop(cluster);
    assert!(results.iter().all(|(kept_count, _)| *kept_count > 0), "one table costs all replicas");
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
    remove_lost_tables(&engine_path, ENGINE_SETTINGS, |engine, lost_tables| {
        fs::rename(&saved_path, &table_path).unwrap();
        result = Some((engine.get_value(b"\0key")?, lost_tables.may_hold_latest_value(b"\0key")?));
        Ok(())
    })
    .unwrap();
    assert_eq!(result, Some((None, true)));
}

#[test]
fn last_copy_without_a_table_keeps_exactly_its_complete_partitions() {
    let mut cluster = create_stopped_cluster();
    let directory = cluster.get_node(SERVERS[0]).data_dir.clone();
    let results = check_each_table(&directory);
    let partial_results = results.iter().filter(|(kept_count, _)| (1..PARTITION_COUNT).contains(kept_count));
    let (kept_count, name) = partial_results.max().expect("no table holds only some replicas");

    fs::remove_file(directory.join("engine").join(name)).unwrap();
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
    let require_reported_loss = || {
        let plan = cluster.run_admin(&["recover"])?;
        ensure!(plan.contains(&format!("to recover {PARTITION_COUNT} partitions")), "{plan}");
        ensure!(plan.matches("versions up to 0 ").count() == PARTITION_COUNT - kept_count, "{plan}");
        Ok(())
    };
    wait_until(TIMEOUT, require_reported_loss).unwrap();
    wait_until(TIMEOUT, || cluster.accept_data_loss(&[])).unwrap();
    wait_until(TIMEOUT, || cluster.wait_until_healthy(TIMEOUT).and_then(|_| cluster.run_admin(&["verify"])))
        .unwrap();

    let (address, mut partitions) = (cluster.list_addresses().remove(0), BTreeMap::new());
    for index in 0..KEY_COUNT {
        let reply = execute_on_primary(&address, &format!("MGET key{index} {{key{index}}}:logged"));
        let is_kept = reply != "[nil nil]";
        assert!(!is_kept || reply == format!("[{} {index}]", build_value(index)), "key{index} is outdated");
        let slot: usize =
            execute_on_primary(&address, &format!("CLUSTER KEYSLOT key{index}")).parse().unwrap();
        assert_eq!(
            *partitions.entry(slot * PARTITION_COUNT / 16_384).or_insert(is_kept),
            is_kept,
            "key{index}"
        );
    }
    assert_eq!(partitions.values().filter(|is_kept| **is_kept).count(), *kept_count);
}
