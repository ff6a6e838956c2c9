//! `rushkv manager`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rushkv_manager::{Manager, ManagerSettings};
use rushkv_runtime::AbsentEngine;

use super::cluster_metrics::describe_manager;
use super::{Endpoint, NodeOptions, NodeProcess, parse_address};

/// The options of `rushkv manager`.
#[derive(clap::Args)]
pub struct ManagerOptions {
    /// The address for servers and other managers.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    listen: String,
    /// This manager's entry in --managers, if it differs from --listen.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    advertise: Option<String>,
    #[command(flatten)]
    node: NodeOptions,
    /// How long a server may be absent before its replicas are rebuilt elsewhere [default: 60].
    #[arg(long, value_name = "SECONDS")]
    replacement_timeout: Option<u32>,
}

/// Runs a manager until it is stopped.
pub fn run_manager(options: &ManagerOptions) -> anyhow::Result<()> {
    let endpoint = Endpoint::resolve(&options.listen, options.advertise.as_deref(), "--advertise")?;
    let managers = &options.node.managers;
    ensure!(
        managers.contains(&endpoint.advertised),
        "--managers {} must include this manager's address {}",
        managers.join(","),
        endpoint.advertised
    );
    let mut settings = ManagerSettings::new(endpoint.advertised.clone(), managers.clone());
    if let Some(seconds) = options.replacement_timeout {
        settings.replacement_timeout = Duration::from_secs(seconds.into());
    }
    NodeProcess::prepare(&options.node, "manager", &endpoint, None)?.run_node(
        Arc::new(AbsentEngine),
        |storage, seed| Manager::open(settings, storage, seed),
        describe_manager,
    )
}
