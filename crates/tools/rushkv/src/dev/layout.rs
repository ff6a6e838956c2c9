//! The shape of a development cluster: its nodes, their ports and their commands.

use std::path::Path;

use anyhow::{Context, ensure};
use rushkv_chaos::{NodeDescription, Role};
use rushkv_runtime::security::AUTHORITY_FILE;
use serde::{Deserialize, Serialize};

use super::{DevOptions, write_json_file};
use crate::credentials::get_node_directory;

/// Each kind of port has a range of this size, unless there are more servers.
const PORT_RANGE_SIZE: u32 = 300;
/// The replica ports are the upper half of the clients' range, if it is free.
const REPLICA_PORT_OFFSET: u32 = PORT_RANGE_SIZE / 2;
const MAX_MANAGERS: u32 = 9;
pub(super) const DEFAULT_BASE_PORT: u32 = 7000;
const LAYOUT_FILE: &str = "layout.json";

/// The values that a second run on the same directory reuses.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Layout {
    pub server_count: u32,
    pub manager_count: u32,
    pub partition_count: u32,
    pub base_port: u32,
}

/// Adds the options for the credentials of `options` to `node`, if there are any.
pub(super) fn add_credentials(node: &mut NodeDescription, options: &DevOptions) -> std::io::Result<()> {
    let Some(directory) = &options.credentials else { return Ok(()) };
    let path = std::path::absolute(get_node_directory(directory))?;
    node.add_option("credentials", path.display());
    if !path.join(AUTHORITY_FILE).exists() {
        node.command.push("--plaintext".to_owned());
    }
    Ok(())
}

impl Layout {
    /// Combines `options` with the layout that `directory` already has, if any.
    pub fn resolve(options: &DevOptions, directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(LAYOUT_FILE);
        let read_layout = || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(&path)?)?);
        let stored = path
            .exists()
            .then(read_layout)
            .transpose()
            .with_context(|| format!("cannot read {}", path.display()))?;
        let base = stored.unwrap_or(Self {
            server_count: 6,
            manager_count: 3,
            partition_count: 2048,
            base_port: DEFAULT_BASE_PORT,
        });
        let layout = Self {
            server_count: options.servers.unwrap_or(base.server_count),
            manager_count: options.managers.unwrap_or(base.manager_count),
            partition_count: options.partitions.unwrap_or(base.partition_count),
            base_port: options.base_port.unwrap_or(base.base_port),
        };
        for (name, value, stored_value) in [
            ("managers", layout.manager_count, base.manager_count),
            ("partitions", layout.partition_count, base.partition_count),
            ("base-port", layout.base_port, base.base_port),
            ("servers", layout.server_count.min(base.server_count), base.server_count),
            ("servers", layout.get_range_size(), base.get_range_size()),
        ] {
            ensure!(
                stored.is_none() || value == stored_value,
                "{} holds a cluster with --{name} {stored_value}; use that value or another --data-dir",
                directory.display()
            );
        }
        ensure!(
            (1..=MAX_MANAGERS).contains(&layout.manager_count),
            "--managers is {}, expected 1 to {MAX_MANAGERS}",
            layout.manager_count
        );
        let last_port = layout.get_last_port();
        ensure!(
            last_port <= u16::MAX.into(),
            "--base-port {} needs ports up to {last_port}",
            layout.base_port
        );
        Ok(layout)
    }

    pub fn store_layout(&self, directory: &Path) -> anyhow::Result<()> {
        write_json_file(&directory.join(LAYOUT_FILE), self)
    }

    /// Returns the port after those of all nodes.
    pub fn get_last_port(&self) -> u32 {
        self.base_port + 3 * self.get_range_size() + 2 * MAX_MANAGERS
    }

    fn get_range_size(&self) -> u32 {
        self.server_count.max(PORT_RANGE_SIZE)
    }

    /// Returns an address in port range 0 (clients), 1 (peers), 2 (server metrics) or 3 (managers).
    fn format_address(&self, range_index: u32, index: u32) -> String {
        format!("127.0.0.1:{}", self.base_port + range_index * self.get_range_size() + index)
    }

    pub fn list_managers(&self) -> Vec<String> {
        (0..self.manager_count).map(|index| self.format_address(3, index)).collect()
    }

    pub fn list_servers(&self) -> Vec<String> {
        (0..self.server_count).map(|index| self.format_address(0, index)).collect()
    }

    /// Returns the managers, then the servers, with a `pid` of 0.
    pub fn plan_nodes(&self, options: &DevOptions, directory: &Path) -> anyhow::Result<Vec<NodeDescription>> {
        let executable = std::env::current_exe()?.display().to_string();
        let managers = (0..self.manager_count)
            .map(|index| (Role::Manager, index, [(3, index), (3, index), (3, MAX_MANAGERS + index)]));
        let servers =
            (0..self.server_count).map(|index| (Role::Server, index, [(0, index), (1, index), (2, index)]));
        let plan_node = |(role, index, ports): (Role, u32, [(u32, u32); 3])| {
            let subcommand = if role == Role::Server { "server" } else { "manager" };
            let name = format!("{subcommand}-{index}");
            let [address, peer_address, metrics_address] =
                ports.map(|(range, index)| self.format_address(range, index));
            let mut node = NodeDescription {
                role,
                pid: 0,
                address,
                peer_address,
                metrics_address,
                data_dir: directory.join(&name),
                log_file: directory.join(format!("{name}.log")),
                fault_file: options.faults.then(|| directory.join(format!("{name}.faults"))),
                command: vec![executable.clone(), subcommand.to_owned()],
                name,
            };
            self.add_options(&mut node, options)?;
            Ok(node)
        };
        managers.chain(servers).map(plan_node).collect()
    }

    fn add_options(&self, node: &mut NodeDescription, options: &DevOptions) -> std::io::Result<()> {
        node.add_option("data-dir", node.data_dir.clone().display());
        node.add_option("listen", node.address.clone());
        node.add_option("managers", self.list_managers().join(","));
        node.add_option("metrics-listen", node.metrics_address.clone());
        if let Some(path) = node.fault_file.clone() {
            node.add_option("fault-file", path.display());
        }
        add_credentials(node, options)?;
        let mut extra_options = &options.manager_options;
        if node.role == Role::Server {
            extra_options = &options.server_options;
            node.add_option("peer-listen", node.peer_address.clone());
            node.add_option("host", node.name.clone());
            let has_replica_port =
                extra_options.iter().any(|option| option.starts_with("replica-port-offset"));
            if self.server_count <= REPLICA_PORT_OFFSET && !has_replica_port {
                node.add_option("replica-port-offset", REPLICA_PORT_OFFSET);
            }
            if let Some(memory) = options.memory {
                node.add_option("memory", memory);
            }
        }
        node.command.extend(extra_options.iter().map(|option| format!("--{option}")));
        Ok(())
    }
}
