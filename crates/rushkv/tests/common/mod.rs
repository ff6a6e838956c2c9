//! The harness of the end-to-end tests: a cluster of real processes in a temporary directory.

#![allow(dead_code, unused_imports, reason = "each test binary uses a part of the harness")]

mod keys;
mod plain_client;

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::time::Duration;

pub use rushkv_chaos::{Cluster, ClusterSettings, Role, wait_until};
use tempfile::TempDir;

pub use self::keys::{KEY_COUNT, count_keys, execute_on_primary, write_keys};
pub use self::plain_client::{PlainClient, parse_redirect};

/// The path of the `rushkv` executable.
pub const BINARY: &str = env!("CARGO_BIN_EXE_rushkv");
/// The limit on waits for conditions that a correct cluster reaches, however loaded the machine is.
pub const TIMEOUT: Duration = Duration::from_secs(90);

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
    pub fn start_with_settings(mut settings: ClusterSettings) -> Self {
        if !settings.extra_arguments.iter().any(|argument| argument.contains("eviction-timeout")) {
            settings.extra_arguments.push("--server-option=min-eviction-timeout=120".to_owned());
        }
        let directory = TempDir::with_prefix("rushkv-test-").expect("cannot create a temporary directory");
        let cluster =
            Cluster::start(Path::new(BINARY), directory.path(), settings).expect("cannot start a cluster");
        let test_cluster = Self { cluster, directory };
        test_cluster.wait_until_healthy(TIMEOUT).expect("the new cluster is not healthy");
        test_cluster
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
