//! `rushkv server`.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rushkv_cli_support::size::format_bytes;
use rushkv_cli_support::size::{parse_rate, parse_size};
use rushkv_engine::{EngineSettings, record_quarantine};
use rushkv_object_store::ArchiveStore;
use rushkv_replication::{
    CopyPacing, DAMAGED_MARKER, FramePacing, MAX_LEASE, Quarantine, ReplicationSettings, has_marker,
    mark_damage,
};
use rushkv_runtime::{
    AbsentEngine, FileDisk, LoopCpu, SpaceMonitor, bind_listener, check_io_uring, enable_idle_priority,
};
use rushkv_server::{MIN_SERVER_REPLY_TIMEOUT, Server, ServerSettings};
use rushkv_types::StoreInfo;
use rushkv_types::storage::Storage;

use super::config_file::create_path_parser;
use super::damaged_store::{empty_released_store, open_engine, salvage_store};
use super::machine::{compute_io_thread_count, fit_memory_budget, read_memory_limit};
use super::memory::{configure_allocators, start_memory_monitor};
use super::{Endpoint, NodeOptions, NodeProcess, parse_address};
use crate::credentials::read_users;

/// With a further core, the event loop passes more loads than this per turn to other threads. See `journal/device-reads.md`.
const MAX_INLINE_LOADS: usize = 8;

/// The options of `rushkv server`.
#[derive(clap::Args)]
pub struct ServerOptions {
    /// The address for clients.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    listen: String,
    /// The address for other servers and the managers.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    peer_listen: String,
    /// The address to which clients are redirected, if it differs from --listen.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    advertise: Option<String>,
    /// Also listen on the client port plus N, and list backups at that port in CLUSTER SLOTS, so that Redis clients can
    /// read from them. All servers need the same value.
    // It is off by default, because some clients connect to every listed port, and only the operator can open it. See
    // `journal/stock-backup-reads.md`.
    #[arg(long, value_name = "N")]
    replica_port_offset: Option<NonZero<u16>>,
    /// The address that other nodes use, if it differs from --peer-listen.
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    peer_advertise: Option<String>,
    /// The host failure domain [default: the host of the peer address; on loopback, the whole address].
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// The zone failure domain.
    #[arg(long, value_name = "NAME", default_value = "default")]
    zone: String,
    /// The resident memory of the process, such as 512MiB or 8GiB. At least 128MiB. A server uses at most 7/8 of its
    /// container's limit.
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    memory: u64,
    /// Where the continuous backup goes once `admin archive enable` has run: s3://BUCKET/PREFIX, or a directory that all
    /// servers share.
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// The TOML file with the keys and the endpoint of that bucket.
    #[arg(long, value_name = "FILE", requires = "archive", value_parser = create_path_parser())]
    archive_credentials: Option<PathBuf>,
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    tuning: TuningOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Tuning")]
struct TuningOptions {
    /// The largest number of client connections.
    #[arg(long, value_name = "COUNT")]
    max_clients: Option<NonZero<usize>>,
    /// The age from which a write of a Redis client gets TIMEDOUT instead of an error that clients retry. Keep it
    /// below their timeouts [default: 700].
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    late_write_timeout: Option<u32>,
    /// The time without a reply after which a write of a Redis client, and its pipeline, fail. Keep it 500 ms below
    /// the timeout after which their libraries send a request again. At least 500 [default: 1500].
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    reply_timeout: Option<u32>,
    /// The keyspace notifications that the subscribers of this server receive, such as `Kx` [default: none].
    #[arg(long, value_name = "FLAGS")]
    notify_keyspace_events: Option<String>,
    /// The lower bound of the adaptive timeout after which a late backup is evicted or a silent primary is replaced.
    #[arg(long, value_name = "MILLISECONDS")]
    min_eviction_timeout: Option<u32>,
    /// The upper bound of that timeout.
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    max_eviction_timeout: Option<u32>,
    /// The length of a read lease. With 0, the default, no read depends on a clock, and each batch of reads waits for the
    /// backups. A lease, such as 40, saves that round trip, but a read can be stale after a pause that stops the server's
    /// clocks. Use it only on machines that no hypervisor pauses or migrates, and whose clock rates are within 10%.
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u32).range(..=MAX_LEASE.as_millis() as i64))]
    lease_period: Option<u32>,
    /// When a frame to a peer waits for the answer to the previous probe, which saves packets and adds latency: `auto` (while
    /// the link is congested or the server is busy), `all` or `off` [default: auto].
    #[arg(long, value_name = "MODE", value_parser = parse_frame_pacing)]
    frame_pacing: Option<FramePacing>,
    /// The rate below which snapshot copies do not slow down, in bytes per second.
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    min_copy_rate: Option<u64>,
    /// The highest rate of snapshot copies, in bytes per second.
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    max_copy_rate: Option<u64>,
    /// Always copy at --max-copy-rate instead of adapting to latency.
    #[arg(long)]
    fixed_copy_rate: bool,
    /// The most threads that read and write client sockets while the event loop is busy [default: one per further core, at most 7].
    #[arg(long, value_name = "COUNT")]
    io_threads: Option<u8>,
    /// Always reserve this core for the event loop, instead of any core while the loop is busy. The other threads use the
    /// remaining cores of the process.
    #[arg(long, value_name = "CORE")]
    loop_cpu: Option<usize>,
    /// Never reserve a core for the event loop, and leave the affinity of all threads unchanged.
    // It is off by default, because a busy loop without its own core falls behind by tens of milliseconds. Turn it on if
    // another program assigns the threads to cores. See `journal/core-reservation.md`.
    #[arg(long, conflicts_with = "loop_cpu")]
    no_loop_cpu: bool,
    /// Refuse to start where io_uring is unavailable, instead of writing the log from a thread.
    #[arg(long)]
    io_uring: bool,
    /// Write the log from a thread, although io_uring is available.
    // It is off by default, because the thread doubles the tail of writes on busy cores. Turn it on if the file system
    // blocks the event loop while it updates the time of a file. See `journal/throughput.md`.
    #[arg(long, conflicts_with = "io_uring")]
    no_io_uring: bool,
    /// Read and compact tables without the page cache, and evict each new table from it.
    #[arg(long)]
    direct_io: bool,
}

fn parse_frame_pacing(text: &str) -> anyhow::Result<FramePacing> {
    match text {
        "off" => Ok(FramePacing::Off),
        "auto" => Ok(FramePacing::Auto),
        "all" => Ok(FramePacing::All),
        _ => bail!("expected `auto`, `all` or `off`"),
    }
}

impl TuningOptions {
    fn select_io_uring(&self) -> bool {
        let log_error = |error: &std::io::Error| tracing::info!("a thread writes the log, because {error}");
        self.io_uring || (!self.no_io_uring && check_io_uring().inspect_err(log_error).is_ok())
    }

    fn apply_options(&self, settings: &mut ServerSettings, io_thread_count: usize) -> anyhow::Result<()> {
        if io_thread_count > 0 {
            settings.store.max_inline_loads = MAX_INLINE_LOADS;
        }
        settings.max_connections = self.max_clients.map_or(settings.max_connections, NonZero::get);
        if let Some(flags) = &self.notify_keyspace_events {
            settings.event_flags =
                flags.parse().map_err(|error| anyhow::anyhow!("notify-keyspace-events: {error}"))?;
        }
        let replication = &mut settings.replication;
        for (option, setting) in [
            (self.late_write_timeout, &mut settings.late_write_timeout),
            (self.reply_timeout, &mut settings.reply_timeout),
            (self.lease_period, &mut replication.lease_period),
            (self.min_eviction_timeout, &mut replication.timeouts.min_failure_timeout),
            (self.max_eviction_timeout, &mut replication.timeouts.max_failure_timeout),
        ] {
            *setting = option.map_or(*setting, |milliseconds| Duration::from_millis(milliseconds.into()));
        }
        ensure!(
            settings.reply_timeout >= MIN_SERVER_REPLY_TIMEOUT,
            "reply-timeout {:?} is below {MIN_SERVER_REPLY_TIMEOUT:?}, which a server needs to find the end of a pipeline",
            settings.reply_timeout
        );
        settings.hold_timeout = settings.hold_timeout.max(settings.reply_timeout);
        settings.write_timeout = settings.write_timeout.max(settings.reply_timeout);
        ensure!(
            replication.timeouts.min_failure_timeout <= replication.timeouts.max_failure_timeout,
            "min-eviction-timeout {:?} exceeds max-eviction-timeout {:?}",
            replication.timeouts.min_failure_timeout,
            replication.timeouts.max_failure_timeout
        );
        replication.max_copy_rate = self.max_copy_rate.unwrap_or(replication.max_copy_rate);
        if let Some(min_rate) = self.min_copy_rate.filter(|rate| *rate > replication.max_copy_rate) {
            let [min_rate, max_rate] = [min_rate, replication.max_copy_rate].map(format_bytes);
            bail!("min-copy-rate {min_rate} exceeds max-copy-rate {max_rate}");
        }
        replication.min_copy_rate =
            self.min_copy_rate.unwrap_or(replication.min_copy_rate).min(replication.max_copy_rate);
        replication.frame_pacing = self.frame_pacing.unwrap_or(replication.frame_pacing);
        if self.fixed_copy_rate {
            replication.copy_pacing = CopyPacing::Fixed;
        }
        Ok(())
    }
}

fn get_default_host(peers: &Endpoint) -> &str {
    match peers.advertised.rsplit_once(':') {
        Some((host, _)) if !peers.socket_address.ip().is_loopback() => host,
        _ => &peers.advertised,
    }
}

fn get_replica_address(clients: &Endpoint, offset: NonZero<u16>) -> anyhow::Result<SocketAddr> {
    let (ip, port) = (clients.socket_address.ip(), clients.socket_address.port());
    let replica_port = (port.checked_add(offset.get()))
        .with_context(|| format!("replica-port-offset {offset} plus the client port {port} exceeds 65535"))?;
    Ok((ip, replica_port).into())
}

fn open_archive(options: &ServerOptions) -> anyhow::Result<Option<ArchiveStore>> {
    let credentials = options.archive_credentials.as_deref();
    options.archive.as_ref().map(|location| ArchiveStore::open(location, credentials, true)).transpose()
}

/// Runs a server until it is stopped.
pub fn run_server(options: &ServerOptions) -> anyhow::Result<()> {
    let memory_bytes = fit_memory_budget(options.memory, read_memory_limit())? as usize;
    let io_thread_count = options.tuning.io_threads.map_or_else(compute_io_thread_count, usize::from);
    let clients = Endpoint::resolve(&options.listen, options.advertise.as_deref(), "--advertise")?;
    let peers =
        Endpoint::resolve(&options.peer_listen, options.peer_advertise.as_deref(), "--peer-advertise")?;
    let info = StoreInfo {
        client_address: clients.advertised.clone(),
        peer_address: peers.advertised.clone(),
        host: options.host.as_deref().unwrap_or(get_default_host(&peers)).to_owned(),
        zone: options.zone.clone(),
    };
    let mut settings = ServerSettings::new(ReplicationSettings::new(info, options.node.managers.clone()));
    let engine_bytes = settings.set_memory_budget(memory_bytes);
    configure_allocators(memory_bytes);
    let loop_cpu = options.tuning.loop_cpu.map(LoopCpu::reserve).transpose()?;
    settings.store.memory_limit = Some(start_memory_monitor(memory_bytes, settings.store.memory_bytes)?);
    let engine_settings = EngineSettings {
        block_cache_bytes: engine_bytes / 2,
        // An index or filter that is not resident costs a read per load. Beyond their share, the monitor shrinks the object cache.
        metadata_bytes: engine_bytes * 3,
        checkpoint_bytes: settings.replication.checkpoint_bytes,
        uses_direct_io: options.tuning.direct_io,
    };
    settings.process_id = std::process::id();
    if let Some(directory) = &options.node.credentials {
        settings.users = read_users(directory)?;
    }
    settings.archive = open_archive(options)?.map(|store| Arc::new(store) as _);
    settings.replica_port_offset = options.replica_port_offset;
    options.tuning.apply_options(&mut settings, io_thread_count)?;

    let mut process = NodeProcess::prepare(&options.node, "server", &peers, Some(&clients))?;
    if let Some(offset) = options.replica_port_offset {
        process.driver_settings.client_listeners.push(bind_listener(get_replica_address(&clients, offset)?)?);
    }
    if memory_bytes < options.memory as usize {
        let [requested, budget] = [options.memory, memory_bytes as u64].map(format_bytes);
        tracing::warn!(
            "memory {requested} does not fit into the container's limit, so the server uses {budget}"
        );
    }
    process.driver_settings.io_thread_count = io_thread_count;
    settings.replication.certificate_expiry_s = process.driver_settings.security.find_certificate_expiry();
    process.driver_settings.loop_cpu = loop_cpu;
    process.driver_settings.uses_io_uring = options.tuning.select_io_uring();
    process.driver_settings.reserves_busy_cpu = loop_cpu.is_none() && !options.tuning.no_loop_cpu;
    if let Err(error) = enable_idle_priority() {
        tracing::info!(%error, "background work cannot use SCHED_IDLE, which needs an RLIMIT_NICE of 20");
    }
    let space_monitor = SpaceMonitor::start(&options.node.data_dir, engine_settings.get_max_working_bytes());
    process.driver_settings.space_monitor =
        Some(space_monitor.context("cannot measure the free disk space")?);
    let engine_path = process.directory.create_subdirectory("engine")?;
    let disk = FileDisk::new(&process.directory.create_subdirectory("log")?);
    empty_released_store(&disk, &engine_path).context("cannot empty the damaged store")?;
    salvage_store(&disk, &engine_path, engine_settings, &settings.replication)
        .context("cannot salvage the store")?;
    if has_marker(&disk, DAMAGED_MARKER)? {
        // The directory may be damaged too, which must not prevent the repair.
        if let Err(error) = record_quarantine(&engine_path) {
            tracing::warn!(%error, "cannot record the quarantine in {}", engine_path.display());
        }
        let create_node =
            |storage: Storage<'_>, seed| Quarantine::open(&settings.replication, storage.disk, seed);
        return process.run_node(Arc::new(AbsentEngine), create_node, |_, report| report.is_ready = false);
    }
    let engine = open_engine(&disk, &engine_path, engine_settings)
        .inspect_err(|error| mark_damage(&disk, error))
        .with_context(|| format!("cannot open {}", engine_path.display()))?;
    let engine = process.described_engine.insert(Arc::new(engine)).clone();
    let open_server = |storage: Storage<'_>, seed| Server::open(settings, storage, seed);
    process.run_node(engine, open_server, |server, report| server.describe_server(report))
}
