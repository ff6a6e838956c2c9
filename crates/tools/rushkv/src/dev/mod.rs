//! `rushkv dev`: a whole cluster on one machine, each node in its own child process.

mod children;
mod layout;
mod proxy;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rushkv_chaos::{NodeDescription, Role};
use rushkv_cli_support::admin_client::AdminClient;
use rushkv_cli_support::size::parse_size;
use rushkv_client::ClientConfig;
use rushkv_manager::admin::{AdminReply, AdminRequest};
use rushkv_runtime::{DataDirectory, list_allowed_cpus, set_allowed_cpus};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use self::children::Children;
use self::layout::Layout;
use crate::credentials::get_admin_directory;
use crate::node::config_file::create_path_parser;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The options of `rushkv dev`.
#[derive(clap::Args)]
pub struct DevOptions {
    /// The directory for all data and logs. An existing cluster in it is reopened with its own sizes and ports.
    #[arg(long, value_name = "DIR", default_value = "rushkv-data", value_parser = create_path_parser())]
    data_dir: PathBuf,
    /// The number of servers [default: 6].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(3..=1000))]
    servers: Option<u32>,
    /// The number of managers [default: 3].
    #[arg(long, value_name = "COUNT")]
    managers: Option<u32>,
    /// The number of partitions [default: 2048].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=16_384))]
    partitions: Option<u32>,
    /// Server i listens for clients on this port plus i [default: 7000].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u32).range(1..=65_535))]
    base_port: Option<u32>,
    /// The port of a proxy, to which plain Redis clients connect [default: 6379 if the base port is 7000, otherwise
    /// no proxy].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    proxy_port: Option<u16>,
    /// Start no proxy.
    #[arg(long, conflicts_with_all = ["proxy_port", "proxy_options"])]
    no_proxy: bool,
    /// The memory of each server, such as 512MiB.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// Give the event loop of each server its own core, and all other threads the remaining cores.
    #[arg(long)]
    pin_loops: bool,
    /// Use the directory made by `rushkv credentials create`.
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Give each node a fault file, DIR/NAME.faults, for tests.
    #[arg(long)]
    faults: bool,
    /// An option for every server, without its leading dashes. May be repeated.
    #[arg(long = "server-option", value_name = "NAME=VALUE")]
    server_options: Vec<String>,
    /// An option for every manager, without its leading dashes. May be repeated.
    #[arg(long = "manager-option", value_name = "NAME=VALUE")]
    manager_options: Vec<String>,
    /// An option for the proxy, without its leading dashes, such as allow-non-atomic. May be repeated.
    #[arg(long = "proxy-option", value_name = "NAME=VALUE")]
    proxy_options: Vec<String>,
    /// When the cluster serves, print the contents of cluster.json on one line instead of usage hints.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ClusterFile<'a> {
    managers: Vec<String>,
    nodes: &'a [NodeDescription],
    #[serde(skip_serializing_if = "Option::is_none")]
    proxy: Option<ProxyEntry<'a>>,
}

#[derive(Serialize)]
struct ProxyEntry<'a> {
    pid: u32,
    address: &'a str,
    command: &'a [String],
}

fn write_json_file(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_string_pretty(value)? + "\n")
        .and_then(|()| fs::File::open(&temporary_path)?.sync_all())
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Runs a cluster until SIGINT or SIGTERM.
pub fn run_dev(options: &DevOptions) -> anyhow::Result<()> {
    let directory = std::path::absolute(&options.data_dir)?;
    let _lock = DataDirectory::open(&directory, "dev")?;
    let cluster_path = directory.join("cluster.json");
    if cluster_path.exists() {
        fs::remove_file(&cluster_path)?;
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut interrupts, mut terminations) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            biased;
            _ = interrupts.recv() => Ok(()),
            _ = terminations.recv() => Ok(()),
            result = run_cluster(options, &directory, &cluster_path) => result,
        }
    })
}

async fn run_cluster(options: &DevOptions, directory: &Path, cluster_path: &Path) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let layout = Layout::resolve(options, directory)?;
    let mut config = ClientConfig::new(layout.list_servers());
    if let Some(credentials) = &options.credentials {
        config.load_credentials(&get_admin_directory(credentials))?;
    }
    let mut nodes = layout.plan_nodes(options, directory)?;
    if options.pin_loops {
        reserve_loop_cpus(&mut nodes, layout.server_count as usize)?;
    }
    let node_count = nodes.len();
    nodes.extend(proxy::plan_proxy(options, &layout, directory)?);
    let mut children = Children::start_nodes(&mut nodes)?;
    let proxy = nodes.get(node_count);
    let wait_for_service = async {
        start_service(config, &layout, directory).await?;
        if let Some(proxy) = proxy {
            proxy::wait_until_listening(proxy).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = wait_for_service => result?,
        description = wait_for_failure(&mut children, &nodes) => bail!("{description}"),
    }
    let cluster = ClusterFile {
        managers: layout.list_managers(),
        nodes: &nodes[..node_count],
        proxy: proxy.map(|NodeDescription { pid, address, command, .. }| ProxyEntry {
            pid: *pid,
            address,
            command,
        }),
    };
    write_json_file(cluster_path, &cluster)?;
    if options.json {
        println!("{}", serde_json::to_string(&cluster)?);
    } else {
        print_usage(options, &layout, proxy, start_time.elapsed());
    }
    loop {
        eprintln!("{}", wait_for_exit(&mut children, &nodes).await);
    }
}

/// Assigns the first cores of this process to the servers, and leaves the others for its children to inherit.
fn reserve_loop_cpus(nodes: &mut [NodeDescription], server_count: usize) -> anyhow::Result<()> {
    let cpus = list_allowed_cpus()?;
    ensure!(
        cpus.len() > server_count,
        "--pin-loops needs more than {server_count} cores, found {}",
        cpus.len()
    );
    let servers = nodes.iter_mut().filter(|node| node.role == Role::Server);
    servers.zip(&cpus).for_each(|(server, cpu)| server.add_option("loop-cpu", cpu));
    set_allowed_cpus(&cpus[server_count..])
}

async fn wait_for_exit(children: &mut Children, nodes: &[NodeDescription]) -> String {
    loop {
        if let Some(description) = children.reap_child(nodes) {
            return description;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits for the exit of a node other than a server that `admin remove` has retired, which exits at every start.
async fn wait_for_failure(children: &mut Children, nodes: &[NodeDescription]) -> String {
    loop {
        let description = wait_for_exit(children, nodes).await;
        if !description.contains("was removed from the cluster") {
            return description;
        }
        eprintln!("{description}");
    }
}

/// Creates the cluster if it does not exist, and waits until every partition serves.
async fn start_service(config: ClientConfig, layout: &Layout, directory: &Path) -> anyhow::Result<()> {
    let client = AdminClient::new(config);
    let mut request =
        AdminRequest::Init { partition_count: layout.partition_count, server_count: layout.server_count };
    let mut progress_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let progress = match client.send_request(&request).await {
            Ok(AdminReply::Done { .. }) => {
                layout.store_layout(directory)?;
                request = AdminRequest::Status;
                continue;
            }
            Ok(AdminReply::Status(status)) => {
                let serving_count = status.partitions.iter().filter(|partition| partition.is_serving).count();
                if serving_count == layout.partition_count as usize {
                    return Ok(());
                }
                format!("{serving_count} of {} partitions serve", layout.partition_count)
            }
            Ok(AdminReply::Pending { message }) => message,
            Ok(AdminReply::Error { message }) => bail!("cannot create the cluster: {message}"),
            Ok(reply) => bail!("unexpected reply {reply:?}"),
            Err(error) => format!("{error:#}"),
        };
        if Instant::now() >= progress_time {
            eprintln!("waiting for the cluster: {progress}");
            progress_time += PROGRESS_INTERVAL;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn print_usage(options: &DevOptions, layout: &Layout, proxy: Option<&NodeDescription>, elapsed: Duration) {
    let Layout { server_count, manager_count, partition_count, base_port } = layout;
    let executable = std::env::args().next().unwrap_or_default();
    let mut target = format!("--address 127.0.0.1:{base_port}");
    println!(
        "RushKV is serving after {:.1} s: {server_count} servers, {manager_count} managers, {partition_count} partitions.\n",
        elapsed.as_secs_f64()
    );
    match (proxy.and_then(|proxy| proxy.address.rsplit(':').next()), &options.credentials) {
        (Some(port), None) => {
            println!("  Any Redis client:          valkey-cli -p {port} SET greeting hello")
        }
        (Some(port), Some(_)) => {
            println!("  Any Redis client:          port {port}, with a user's credentials")
        }
        (None, _) => println!("  Any Redis client:          needs a proxy; add --proxy-port PORT"),
    }
    match &options.credentials {
        Some(credentials) => {
            target += &format!(" --credentials {}", get_admin_directory(credentials).display())
        }
        None => println!("  Any Redis Cluster client:  valkey-cli -c -p {base_port} SET greeting hello"),
    }
    println!("  Cluster status:            {executable} admin {target} status");
    println!(
        "  Load test:                 {executable} bench {target} --workload workloads/peak.json --rate 20000"
    );
    println!("  Nodes, data and logs:      {}\n", options.data_dir.join("cluster.json").display());
    println!("Press Ctrl-C to stop. The data is kept.");
}
