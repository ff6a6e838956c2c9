//! A cluster with TLS and users, and the tools that connect to it.

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::Command;

use rushkv_client::{Client, ClientConfig, Reply};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::{BINARY, Cluster, ClusterSettings, create_memory_directory};

/// Has the users `admin`, and `inbox`, which only reads the keys that start with `inbox:`.
pub struct SecureCluster {
    cluster: Cluster,
    config: ClientConfig,
    client: Client,
    pub runtime: Runtime,
    pub directory: TempDir,
}

impl SecureCluster {
    pub fn start(settings: ClusterSettings) -> Self {
        let directory = create_memory_directory();
        let credentials = directory.path().join("credentials").display().to_string();
        for arguments in [
            vec!["create", &credentials],
            vec!["add-user", &credentials, "inbox", "--role", "read-only", "--key-prefix", "inbox:"],
        ] {
            assert!(
                Command::new(BINARY).arg("credentials").args(arguments).output().unwrap().status.success()
            );
        }
        Self::start_in_directory(settings, directory)
    }

    /// Starts another cluster with the same authority and users.
    pub fn start_peer(&self, settings: ClusterSettings) -> Self {
        let directory = create_memory_directory();
        std::os::unix::fs::symlink(
            self.directory.path().join("credentials"),
            directory.path().join("credentials"),
        )
        .unwrap();
        Self::start_in_directory(settings, directory)
    }

    fn start_in_directory(mut settings: ClusterSettings, directory: TempDir) -> Self {
        let credentials = directory.path().join("credentials").display().to_string();
        settings.extra_arguments.push(format!("--credentials={credentials}"));
        settings.extra_arguments.push("--server-option=min-eviction-timeout=120".to_owned());
        let cluster = Cluster::start(BINARY.as_ref(), &directory.path().join("cluster"), settings).unwrap();
        let (mut config, runtime) = (ClientConfig::new(cluster.list_addresses()), Runtime::new().unwrap());
        config.load_credentials(&PathBuf::from(credentials).join("clients/admin")).unwrap();
        config.settings.call_timeout = super::TIMEOUT;
        let client = runtime.block_on(async { Client::new(config.clone()) });
        Self { cluster, config, client, runtime, directory }
    }

    /// Replaces the client, whose routes a rollback has made invalid.
    pub fn reconnect_client(&mut self) {
        self.client = self.runtime.block_on(async { Client::new(self.config.clone()) });
    }

    /// Returns the command `rushkv SUBCOMMAND` of `user`.
    pub fn create_user_command(&self, user: &str, subcommand: &str) -> Command {
        let mut command = self.create_tool_command(subcommand);
        command.arg("--credentials").arg(self.directory.path().join("credentials/clients").join(user));
        command
    }

    /// Runs `rushkv admin` with the arguments that spaces separate in `line`. Returns its output, or its error output.
    pub fn run_admin_line(&self, line: &str) -> anyhow::Result<String> {
        let output = self.create_user_command("admin", "admin").args(line.split(' ')).output()?;
        anyhow::ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Executes the command whose arguments spaces separate in `line` exactly once.
    pub fn execute_line(&self, line: &str) -> Reply<'static> {
        self.execute_command(&line.split(' ').collect::<Vec<_>>())
    }

    /// Like [`Self::execute_line`], but returns the text of the reply or of the error.
    pub fn try_line(&self, line: &str) -> String {
        let arguments: Vec<_> = line.split(' ').collect();
        let result = self.runtime.block_on(self.client.execute_command(&arguments));
        result.map_or_else(|error| error.to_string(), |response| format!("{:?}", response.reply))
    }

    /// Executes `arguments` exactly once.
    pub fn execute_command(&self, arguments: &[impl AsRef<[u8]>]) -> Reply<'static> {
        self.runtime.block_on(self.client.execute_command(arguments)).unwrap().reply
    }
}

impl Deref for SecureCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for SecureCluster {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
