//! The harness of the end-to-end tests: a cluster of real processes in a temporary directory.

#![allow(dead_code, unused_imports, reason = "each test binary uses a part of the harness")]

pub mod adjustable_clock;
mod keys;
pub mod late_reader;
mod plain_client;
pub mod saved_returns;
pub mod secure_cluster;

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::process::Child;
use std::time::Duration;

pub use rushkv_chaos::{Cluster, ClusterSettings, Role, wait_until};
use rushkv_manager::admin::ClusterStatus;
use tempfile::TempDir;

pub use self::keys::{KEY_COUNT, count_keys, execute_on_primary, write_keys};
pub use self::plain_client::{PlainClient, parse_redirect};

/// The path of the `rushkv` executable.
pub const BINARY: &str = env!("CARGO_BIN_EXE_rushkv");
/// The limit on waits for conditions that a correct cluster reaches, however loaded the machine is.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const DIRECTORY_PREFIX: &str = "rushkv-test-";
const TMPFS_PATH: &str = "/dev/shm";
/// Exceeds the data of all tests of one binary. The default tmpfs of a container has only 64 MiB.
const MIN_TMPFS_FREE_BYTES: u64 = 8 << 30;

/// Dropping it kills the process.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Creates a temporary directory in tmpfs, or on the disk if tmpfs has less than [`MIN_TMPFS_FREE_BYTES`] free.
///
/// The writes of other tests can delay the syncs on a shared disk. A server then counts as unfit and hands over its
/// partitions, whatever its eviction timeouts are.
pub fn create_memory_directory() -> TempDir {
    rustix::fs::statvfs(TMPFS_PATH)
        .ok()
        .filter(|statistics| statistics.f_bavail * statistics.f_frsize >= MIN_TMPFS_FREE_BYTES)
        .and_then(|_| TempDir::with_prefix_in(DIRECTORY_PREFIX, TMPFS_PATH).ok())
        .unwrap_or_else(create_disk_directory)
}

fn create_disk_directory() -> TempDir {
    TempDir::with_prefix(DIRECTORY_PREFIX).expect("cannot create a temporary directory")
}

/// Returns `settings` with eviction timeouts of 60 s, so that a paused server keeps its roles.
pub fn disable_failover(mut settings: ClusterSettings) -> ClusterSettings {
    let arguments = ["min", "max"].map(|bound| format!("--server-option={bound}-eviction-timeout=60000"));
    settings.extra_arguments.extend(arguments);
    // A stall of a busy machine must not fail a request.
    if !settings.extra_arguments.iter().any(|argument| argument.contains("reply-timeout")) {
        settings.extra_arguments.push("--server-option=reply-timeout=4000".to_owned());
    }
    settings
}

/// Waits until `SIGSTOP` has stopped all threads of the process `pid`.
pub fn wait_until_stopped(pid: u32) {
    wait_until(TIMEOUT, || {
        for entry in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let status = std::fs::read_to_string(entry?.path().join("status"))?;
            anyhow::ensure!(status.contains("State:\tT"), "a thread of process {pid} is not stopped");
        }
        Ok(())
    })
    .unwrap();
}

/// A [`Cluster`] whose directory is deleted afterwards, unless the test has failed.
pub struct TestCluster {
    cluster: Cluster,
    directory: TempDir,
}

impl TestCluster {
    /// Starts `server_count` servers, three managers and 32 partitions.
    pub fn start(server_count: u16) -> Self {
        Self::start_with_settings(ClusterSettings { server_count, ..ClusterSettings::default() })
    }

    /// Starts a cluster, and returns once it is healthy. Tests share their cores, so a primary is replaced only after
    /// 220 ms of silence. `rushkv chaos` runs with the default timeouts.
    pub fn start_with_settings(settings: ClusterSettings) -> Self {
        Self::start_in_directory(settings, create_disk_directory())
    }

    /// Like [`Self::start_with_settings`], in a directory from [`create_memory_directory`].
    pub fn start_in_memory(settings: ClusterSettings) -> Self {
        Self::start_in_directory(settings, create_memory_directory())
    }

    /// Starts a cluster in which neither a busy disk, a paused process nor the balancer changes a primary.
    pub fn start_without_failover(settings: ClusterSettings) -> Self {
        let cluster = Self::start_in_memory(disable_failover(settings));
        cluster.run_admin(&["balance", "pause"]).expect("cannot pause the balancer");
        cluster
    }

    fn start_in_directory(mut settings: ClusterSettings, directory: TempDir) -> Self {
        if !settings.extra_arguments.iter().any(|argument| argument.contains("eviction-timeout")) {
            settings.extra_arguments.push("--server-option=min-eviction-timeout=120".to_owned());
        }
        let cluster =
            Cluster::start(Path::new(BINARY), directory.path(), settings).expect("cannot start a cluster");
        let test_cluster = Self { cluster, directory };
        test_cluster.wait_until_healthy(TIMEOUT).expect("the new cluster is not healthy");
        test_cluster
    }

    /// Makes all three members of each partition write a checkpoint. A comparison does that, but omits an evicted member.
    pub fn checkpoint_all_members(&self) {
        let list_epochs =
            |status: ClusterStatus| status.partitions.into_iter().map(|partition| partition.epoch);
        let compare_all_members = || {
            let epochs = list_epochs(self.wait_until_healthy(TIMEOUT)?);
            self.run_admin(&["verify"])?;
            anyhow::ensure!(epochs.eq(list_epochs(self.fetch_status()?)), "an epoch changed during `verify`");
            Ok(())
        };
        wait_until(TIMEOUT, compare_all_members).unwrap();
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("data and logs are kept in {}", self.directory.path().display());
        }
    }
}
