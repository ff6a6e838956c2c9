//! A server that returns after a forced recovery keeps its data until an operator has exported and discarded it.

mod common;

use std::path::Path;

use anyhow::ensure;
use common::{TIMEOUT, TestCluster, execute_on_primary, wait_until};

const EMPTY_SHA256: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

#[test]
fn writes_that_a_forced_recovery_loses_are_exported_restored_and_discarded() {
    let mut cluster = TestCluster::start(3);
    let (holder, others) = ("server-0", ["server-1", "server-2"]);
    let (holder_address, address) =
        (cluster.get_node(holder).address.clone(), cluster.get_node(others[0]).address.clone());
    execute_on_primary(&address, "HSET {t}:profile city Paris");
    cluster.checkpoint_all_members();
    execute_on_primary(&address, "SET {t}:logged value");
    cluster.kill_nodes(&[holder, others[0], others[1]]).unwrap();
    others.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.restart_nodes(&others).unwrap();

    let require_refusal = || {
        let preview = cluster.run_admin(&["recover"])?;
        ensure!(
            preview.contains("may have later logs")
                && preview.trim_end().ends_with(&format!(": {holder_address}")),
            "{preview}"
        );
        Ok(())
    };
    wait_until(TIMEOUT, require_refusal).unwrap();
    cluster.run_admin(&["remove", &holder_address]).unwrap();
    wait_until(TIMEOUT, || cluster.accept_data_loss(&[])).unwrap();
    cluster.run_admin(&["drain", "--cancel", &holder_address]).unwrap();
    cluster.restart_nodes(&[holder]).unwrap();
    let require_superseded = || {
        let status = cluster.wait_until_healthy(TIMEOUT)?;
        ensure!(status.superseded.len() == status.partitions.len(), "{:?}", status.superseded);
        Ok(())
    };
    wait_until(TIMEOUT, require_superseded).unwrap();
    assert_eq!(execute_on_primary(&address, "EXISTS {t}:profile {t}:logged"), "0");
    assert!(cluster.run_admin(&["status"]).unwrap().contains("superseded replicas may hold writes"));

    let directory = cluster.get_directory().join("export");
    let directory_name = directory.to_str().unwrap();
    cluster.run_admin(&["superseded", "export", directory_name]).unwrap();
    let backups: Vec<_> = directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    let backup = backups
        .iter()
        .max_by_key(|path| path.join("partition-00000.resp").metadata().unwrap().len())
        .unwrap();
    cluster.run_admin(&["restore", backup.to_str().unwrap()]).unwrap();
    assert_eq!(execute_on_primary(&address, "HGET {t}:profile city"), "Paris");
    assert_eq!(execute_on_primary(&address, "GET {t}:logged"), "value");

    let error = cluster.run_admin(&["superseded", "discard", "1-1"]).unwrap_err().to_string();
    assert!(error.contains("no server reports the superseded replica 1-1"), "{error}");
    assert_foreign_export_is_refused(&cluster, directory_name, backup);
    std::fs::write(backup.join("partition-00000.resp"), "").unwrap();
    let error =
        cluster.run_admin(&["superseded", "discard", "--exported", directory_name]).unwrap_err().to_string();
    assert!(error.contains("is damaged"), "{error}");
    std::fs::remove_dir_all(backup).unwrap();
    cluster.run_admin(&["superseded", "discard", "--exported", directory_name]).unwrap();
    let id = backup.file_name().unwrap().to_str().unwrap();
    let wait_for_count = |count: usize| {
        let require_count = || {
            let list = cluster.run_admin(&["superseded"])?;
            ensure!(list.contains(&format!("found {count} ")) && list.contains(id) == (count > 0), "{list}");
            Ok(())
        };
        wait_until(TIMEOUT, require_count).unwrap();
    };
    wait_for_count(1);
    cluster.run_admin(&["superseded", "discard", id]).unwrap();
    wait_for_count(0);
}

/// Checks that `discard --exported directory_name` fails while `backup` is an intact export with the same cluster and
/// version, but other contents.
fn assert_foreign_export_is_refused(cluster: &TestCluster, directory_name: &str, backup: &Path) {
    let (manifest_path, data_path) = (backup.join("manifest.json"), backup.join("partition-00000.resp"));
    let (manifest, data) = (std::fs::read(&manifest_path).unwrap(), std::fs::read(&data_path).unwrap());
    let mut other_manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    let record = &mut other_manifest["partitions"][0];
    (record["key_count"], record["size_bytes"], record["sha256"]) = (0.into(), 0.into(), EMPTY_SHA256.into());
    std::fs::write(&manifest_path, other_manifest.to_string()).unwrap();
    std::fs::write(&data_path, "").unwrap();
    let error =
        cluster.run_admin(&["superseded", "discard", "--exported", directory_name]).unwrap_err().to_string();
    assert!(error.contains("is the export of another replica"), "{error}");
    std::fs::write(&manifest_path, manifest).unwrap();
    std::fs::write(&data_path, data).unwrap();
}
