//! The `server` and `manager` subcommands: options, start-up and exit of one node process.

mod cluster_metrics;
pub mod config_file;
mod damaged_store;
mod heap_reserve;
pub mod machine;
pub mod manager;
mod memory;
pub mod server;
mod storage_metrics;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::address::{parse_address, resolve_address};
use rushkv_cli_support::reload::{describe_reload, start_reloader};
use rushkv_engine::RocksEngine;
use rushkv_metrics::Report;
use rushkv_runtime::security::Security;
use rushkv_runtime::{
    DataDirectory, DeviceEngine, Driver, DriverHandle, DriverSettings, FileDisk, LogWriter, SharedStorage,
    bind_listener, generate_random_bytes, raise_file_limit, serve_monitoring,
};
use rushkv_server::Server;
use rushkv_types::driver::Node;
use rushkv_types::storage::{Storage, StorageResult};
use signal_hook::consts::{SIGINT, SIGTERM};

use self::config_file::create_path_parser;
use crate::credentials::read_users;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// The options that servers and managers share.
#[derive(clap::Args)]
struct NodeOptions {
    /// A TOML file whose keys are the names of these options. The command line takes precedence.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The directory for this node's data. It is created if necessary.
    #[arg(long, value_name = "DIR", value_parser = create_path_parser())]
    data_dir: PathBuf,
    /// The addresses of all managers.
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', required = true, value_parser = parse_address)]
    managers: Vec<String>,
    /// The `node` directory made by `rushkv credentials create`. Required unless the node listens on
    /// loopback only.
    #[arg(long, value_name = "DIR", value_parser = create_path_parser())]
    credentials: Option<PathBuf>,
    /// Authenticate clients and peers, but do not use TLS.
    #[arg(long)]
    plaintext: bool,
    /// Serve /metrics, /health and /ready over HTTP at this address, without authentication.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    metrics_listen: Option<String>,
    /// The format of the log on standard error.
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// The lowest level to log (error, warn, info, debug), or per-module directives.
    #[arg(long, value_name = "LEVEL", env = "RUSHKV_LOG", default_value = "info")]
    log_level: String,
    /// For tests: a file that lists faults to inject, such as `stall-disk` or `block ADDR`.
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    fault_file: Option<PathBuf>,
}

/// An address on which a node listens, and the name by which others reach it.
struct Endpoint {
    socket_address: SocketAddr,
    advertised: String,
}

impl Endpoint {
    fn resolve(listen: &str, advertise: Option<&str>, advertise_option: &str) -> anyhow::Result<Self> {
        let socket_address = resolve_address(listen)?;
        let advertised = advertise.unwrap_or(listen).to_owned();
        if advertised.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
            bail!(
                "others cannot connect to {advertised}; set {advertise_option} to this machine's HOST:PORT"
            );
        }
        Ok(Self { socket_address, advertised })
    }
}

/// Makes SIGHUP reload the certificates, and the users if there is a `users_directory`.
fn start_node_reloader(
    driver: DriverHandle,
    security: Security,
    users_directory: Option<PathBuf>,
) -> std::io::Result<()> {
    let described_security = security.clone();
    let reload_credentials = move || {
        // An invalid certificate must not keep a removed user.
        let result = security.reload_certificates();
        if let Some(directory) = &users_directory {
            let expiry_s = security.find_certificate_expiry();
            driver.update_node(move |server: &mut Server, _| server.set_certificate_expiry(expiry_s));
            let users = read_users(directory)?;
            driver.update_node(move |server: &mut Server, host| server.replace_users(host, users));
        }
        result
    };
    start_reloader(described_security, reload_credentials, |result| match result {
        Ok(message) => tracing::info!("{message}"),
        Err(message) => tracing::error!("{message}"),
    })
}

/// A node whose sockets are bound and whose data directory is locked.
struct NodeProcess<'a> {
    options: &'a NodeOptions,
    role: &'a str,
    log_writer: LogWriter,
    directory: DataDirectory,
    driver_settings: DriverSettings,
    /// The engine of a server, for its metrics.
    described_engine: Option<Arc<RocksEngine>>,
}

impl<'a> NodeProcess<'a> {
    fn prepare(
        options: &'a NodeOptions,
        role: &'a str,
        peers: &Endpoint,
        clients: Option<&Endpoint>,
    ) -> anyhow::Result<Self> {
        for Endpoint { socket_address, .. } in clients.into_iter().chain([peers]) {
            ensure!(
                options.credentials.is_some() || socket_address.ip().to_canonical().is_loopback(),
                "listening on {socket_address}, which is not a loopback address, requires authentication: \
                 run `rushkv credentials create DIR` and pass --credentials DIR/node"
            );
        }
        if let Some((_, address)) = options
            .managers
            .iter()
            .enumerate()
            .find(|(index, address)| options.managers[..*index].contains(address))
        {
            bail!("managers lists {address} twice");
        }
        let security =
            options.credentials.as_ref().map(|directory| Security::load(directory, !options.plaintext));
        let security = security.transpose()?.unwrap_or_default();
        security.check_certificate()?;
        let log_writer = LogWriter::install(&options.log_level, options.log_format == LogFormat::Json)?;
        let file_limit = raise_file_limit();
        let directory = DataDirectory::open(&options.data_dir, role)?;
        let driver_settings = DriverSettings {
            peer_listener: bind_listener(peers.socket_address)?,
            peer_address: peers.advertised.clone(),
            client_listeners: clients
                .iter()
                .map(|endpoint| bind_listener(endpoint.socket_address))
                .collect::<Result<_, _>>()?,
            max_clients: rushkv_runtime::compute_max_clients(file_limit),
            io_thread_count: 0,
            security,
            fault_file: options.fault_file.clone(),
            loop_cpu: None,
            reserves_busy_cpu: false,
            uses_io_uring: false,
            space_monitor: None,
        };
        Ok(Self { options, role, log_writer, directory, driver_settings, described_engine: None })
    }

    /// Opens the node and runs it. Returns only if it cannot start; otherwise it ends the process.
    fn run_node<N: Node + 'static>(
        self,
        engine: Arc<dyn DeviceEngine>,
        open_node: impl FnOnce(Storage<'_>, u64) -> StorageResult<N>,
        describe_node: fn(&mut N, &mut Report),
    ) -> anyhow::Result<()> {
        let disk = Arc::new(FileDisk::new(&self.directory.create_subdirectory("log")?));
        let storage = SharedStorage { disk, engine };
        let peer_address = self.driver_settings.peer_address.clone();
        let security = self.driver_settings.security.clone();
        let driver = Driver::new(self.driver_settings, &storage)?;
        let users_directory = self.options.credentials.clone().filter(|_| self.role == "server");
        start_node_reloader(driver.get_handle(), security, users_directory)?;
        if let Some(address) = &self.options.metrics_listen {
            let (handle, data_directory) = (driver.get_handle(), self.options.data_dir.clone());
            serve_monitoring(bind_listener(resolve_address(address)?)?, move || {
                let mut report = handle.fetch_report()?;
                let (data_directory, engine) = (data_directory.clone(), self.described_engine.clone());
                report.defer_metrics(move |report| {
                    storage_metrics::describe_disk(&data_directory, report);
                    engine.inspect(|engine| engine.describe_engine(report));
                });
                describe_reload(&mut report);
                Some(report)
            })?;
        }
        storage_metrics::start_log_write_sampler(driver.get_handle())?;
        let mut node = open_node(storage.borrow_storage(), u64::from_le_bytes(generate_random_bytes()))
            .inspect_err(|_| self.log_writer.wait_until_written())
            .with_context(|| format!("cannot open {}", self.options.data_dir.display()))?;
        let (mut signals, handle) =
            (signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?, driver.get_handle());
        std::thread::Builder::new()
            .name("signals".to_owned())
            .spawn(move || signals.forever().for_each(|_| handle.request_shutdown()))?;
        tracing::info!(version = env!("CARGO_PKG_VERSION"), peer_address, "node started");
        let result = driver.run_node(&mut node, describe_node);
        match &result {
            Ok(()) => tracing::info!("node stopped"),
            Err(error) => tracing::error!("node failed: {error:#}"),
        }
        self.log_writer.wait_until_written();
        write_profile();
        exit_process(result.is_err().into())
    }
}

/// Unlike `exit`, this runs no static destructors of RocksDB, whose threads may still be running, and it does not wait for a
/// stalled disk. Storage is crash-safe.
pub fn exit_process(exit_code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(exit_code) }
}

/// Writes the counters of the instrumented executable of `scripts/build_optimized`, which `_exit` would discard.
#[expect(unexpected_cfgs, reason = "only that script sets `writes_profile`")]
fn write_profile() {
    #[cfg(writes_profile)]
    {
        unsafe extern "C" {
            safe fn __llvm_profile_write_file() -> libc::c_int;
        }
        __llvm_profile_write_file();
    }
}
