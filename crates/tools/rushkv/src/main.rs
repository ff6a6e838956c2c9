//! The RushKV command line.

#[macro_use]
extern crate rushkv_cli_support;

mod changes;
mod chaos;
mod credentials;
mod dev;
mod node;
mod sim;
mod standby;
mod tracked_output;

use std::io::Write;
use std::path::Path;

use clap::{CommandFactory, Parser, Subcommand};
use rushkv_cli_support::{frontend, output, reload};
use rushkv_engine::{EngineSettings, RocksEngine};
use rushkv_types::storage::{Engine, StorageResult};
use rustix::fs::Mode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A durable, partitioned key-value store that speaks the Redis Cluster protocol.
#[derive(Parser)]
#[command(name = "rushkv", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a whole cluster on this machine.
    Dev(dev::DevOptions),
    /// Runs one storage server.
    Server(Box<node::server::ServerOptions>),
    /// Runs one manager.
    Manager(node::manager::ManagerOptions),
    /// Serves all keys at one Redis endpoint, with exactly-once retry across failovers.
    Proxy(rushkv_proxy::ProxyOptions),
    /// Creates, inspects and changes a cluster.
    Admin(rushkv_admin::AdminArguments),
    /// Prints the committed writes of a cluster as JSON lines.
    Changes(changes::ChangesOptions),
    /// Keeps a copy of a cluster in another one, and exchanges their roles.
    Standby(standby::StandbyArguments),
    /// Copies the data of Redis or Valkey into an empty cluster, from RDB files or live.
    Import(rushkv_import::ImportOptions),
    /// Serves a read-only web page with the state of a cluster.
    StatusPage(frontend::FrontendOptions),
    /// Generates open-loop load, validates every reply, and reports latency and outages.
    Bench(Box<rushkv_bench::BenchArguments>),
    /// Injects faults into real processes under load, and checks the recorded history.
    Chaos(Box<chaos::ChaosArguments>),
    /// Runs a whole cluster under faults on virtual time, and checks the promises.
    Sim(sim::SimArguments),
    /// Generates certificates, secrets and users.
    #[command(subcommand)]
    Credentials(credentials::CredentialsCommand),
}

/// Creates the engine in which a restore rebuilds one partition.
fn open_scratch_engine(directory: &Path) -> StorageResult<Box<dyn Engine>> {
    let settings = EngineSettings {
        block_cache_bytes: 4 << 20,
        metadata_bytes: 4 << 20,
        checkpoint_bytes: 16 << 20,
        uses_direct_io: false,
    };
    Ok(Box::new(RocksEngine::open(directory, settings)?))
}

fn run_command(command: Command) -> anyhow::Result<()> {
    if matches!(
        command,
        Command::Server(_) | Command::Manager(_) | Command::Proxy(_) | Command::StatusPage(_)
    ) {
        reload::catch_reload_signal()?;
    }
    match command {
        Command::Dev(options) => dev::run_dev(&options),
        Command::Server(options) => node::server::run_server(&options),
        Command::Manager(options) => node::manager::run_manager(&options),
        Command::Proxy(options) => rushkv_proxy::run_proxy(&options, node::machine::read_memory_limit()),
        Command::Admin(arguments) => rushkv_admin::run_admin(arguments, open_scratch_engine),
        Command::Changes(options) => changes::run_changes(&options),
        Command::Standby(arguments) => standby::run_standby(&arguments),
        Command::Import(options) => rushkv_import::run_import(options),
        Command::StatusPage(options) => rushkv_admin::status_page::run_status_page(&options),
        Command::Bench(arguments) => rushkv_bench::run_bench(*arguments),
        Command::Chaos(arguments) => chaos::run_command(&arguments),
        Command::Sim(arguments) => sim::run_command(&arguments),
        Command::Credentials(command) => credentials::run_credentials(command),
    }
}

fn main() {
    // Nearly every file that a subcommand or RocksDB creates holds data or credentials.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    rushkv_commands::install_panic_hook();
    let arguments =
        node::config_file::expand_config_file(&Arguments::command(), std::env::args_os().collect());
    let result = arguments.and_then(|arguments| run_command(Arguments::parse_from(arguments).command));
    if let Err(error) = result.and_then(|()| output::check_output()) {
        _ = std::io::stdout().flush();
        eprintln!("error: {error:#}");
        node::exit_process(1);
    }
}
