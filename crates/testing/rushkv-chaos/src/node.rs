//! The entries of `cluster.json`, which `rushkv dev` writes and [`Cluster`](crate::Cluster) reads.

use std::fmt::Display;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The kind of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A storage server.
    #[default]
    Server,
    /// A configuration manager.
    Manager,
    /// A proxy.
    Proxy,
}

/// One process of a local cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeDescription {
    /// `server-N`, `manager-N` or `proxy`.
    pub name: String,
    /// The kind of node.
    pub role: Role,
    /// The process id of the node's first run.
    pub pid: u32,
    /// The client address of a server, or the address of a manager.
    pub address: String,
    /// The address by which other nodes know the node.
    pub peer_address: String,
    /// The address of the monitoring endpoints.
    pub metrics_address: String,
    /// The data directory.
    pub data_dir: PathBuf,
    /// The file that receives the node's output.
    pub log_file: PathBuf,
    /// The file through which disk and link faults are injected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault_file: Option<PathBuf>,
    /// The command line that starts the node.
    pub command: Vec<String>,
}

impl NodeDescription {
    /// Appends `--name value` to the command line.
    pub fn add_option(&mut self, name: &str, value: impl Display) {
        self.command.extend([format!("--{name}"), value.to_string()]);
    }
}
