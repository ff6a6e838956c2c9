//! The event loop. Each turn handles, in this order: job completions, peers, clients, peers again if that took long,
//! and the node's timers.
//!
//! Client work is limited per turn, and what remains waits in the sockets. Under overload, clients
//! therefore get TCP backpressure while probes and acknowledgements still flow every millisecond or two.

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

use crate::write_ring::WriteRing;
use anyhow::{anyhow, bail};
use mio::{Events, Poll, Waker};
use rushkv_metrics::Report;
use rushkv_types::driver::{
    ConnectionId, Event, FrameLane, Host, Job, JobLane, JobOutput, Node, ScanJob, SyncedWrite,
};
use rushkv_types::storage::{DiskSpace, Engine, SpaceLevel, StorageError};
use rushkv_types::{CLIENT_TIME_PER_TURN, Duration, Instant, LARGE_OUTPUT_BYTES, TurnShare, WallTime};

use crate::affinity::LoopCpu;
use crate::clients::{self, Clients};
use crate::core_reservation::start_core_reservation;
use crate::delays::DelayLogger;
use crate::faults::{DiskFaults, watch_fault_file};
use crate::lanes::{Lanes, SharedStorage};
use crate::listener::{Listener, Source};
use crate::mailbox::{Mailbox, Message};
use crate::metrics::{Counters, LogWriteTimer};

use crate::peers::Peers;
use crate::scan_jobs::ScanJobs;
use crate::security::Security;
use crate::space::SpaceMonitor;
use crate::stream::ReadBuffers;
use crate::system::{self, read_clock, spawn_thread};

const MAX_POLL_EVENTS: usize = 4096;
const PEER_READ_BYTES: usize = 256 << 10;
const CLIENT_BYTES_PER_TURN: usize = 256 << 10;
const CLIENT_ACCEPTS_PER_TURN: usize = 32;
/// After this much client work, a turn reads the frames that have arrived meanwhile, so that it answers them too.
const MIN_REPOLL_DURATION: Duration = Duration::from_micros(100);
/// Covers a typical turn, and is shorter than the slices of background threads.
const TIME_SLICE: Duration = Duration::from_micros(600);
/// A node is unhealthy if its event loop does not answer within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that a node has to hand over its work after a shutdown request.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);

/// The sockets and options of a [`Driver`].
pub struct DriverSettings {
    /// The socket for other nodes, from [`crate::bind_listener`].
    pub peer_listener: TcpListener,
    /// The address by which other nodes know this node.
    pub peer_address: String,
    /// The socket for clients, if the node serves any, and then that of its replica port.
    pub client_listeners: Vec<TcpListener>,
    /// The largest number of client connections.
    pub max_clients: usize,
    /// The most threads that read and write client sockets beside the event loop. TLS handshakes have as many, and at least one.
    pub io_thread_count: usize,
    /// The peer secret and the TLS configuration.
    pub security: Security,
    /// A file that lists faults to inject. It lets tests stall disks and cut links without privileges, and
    /// is off by default because whoever can write it can stop the node. See `journal/event-loop.md`.
    pub fault_file: Option<PathBuf>,
    /// The core on which the event loop runs alone.
    pub loop_cpu: Option<LoopCpu>,
    /// Reserve any core for the event loop while it is busy.
    pub reserves_busy_cpu: bool,
    /// Submit log writes and loads through io_uring instead of blocking a thread for each. That saves a sixth of a core at full
    /// load, and shortens the tail of writes. See `journal/throughput.md` and `journal/device-reads.md`.
    pub uses_io_uring: bool,
    /// The source of [`Host::get_disk_space`].
    pub space_monitor: Option<SpaceMonitor>,
}

/// Lets other threads control a running [`Driver`].
#[derive(Clone)]
pub struct DriverHandle {
    mailbox: Arc<Mailbox>,
    log_writes: Arc<LogWriteTimer>,
}

impl DriverHandle {
    /// Delivers [`Event::ShutdownRequested`]. A second request stops the driver at once.
    pub fn request_shutdown(&self) {
        self.mailbox.post_message(Message::ShutdownRequested);
    }

    /// Returns the node's metrics, or `None` if the event loop does not answer in time.
    pub fn fetch_report(&self) -> Option<Report> {
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        self.mailbox.post_message(Message::ReportRequested(sender));
        receiver.recv_timeout(REPORT_TIMEOUT).ok()
    }

    /// Runs `update` on the event loop, if the node has the type `N`.
    pub fn update_node<N: 'static>(&self, update: impl FnOnce(&mut N, &mut dyn Host) + Send + 'static) {
        self.mailbox.post_message(Message::UpdateRequested(Box::new(|node, host| {
            if let Some(node) = node.downcast_mut() {
                update(node, host);
            }
        })));
    }

    /// Returns the duration of the slowest log write since the previous call.
    pub fn take_longest_log_write(&self) -> Duration {
        self.log_writes.take_longest_duration()
    }
}

struct RuntimeHost {
    peers: Peers,
    clients: Clients,
    lanes: Lanes,
    engine: Arc<dyn Engine + Send + Sync>,
    scan_jobs: ScanJobs,
    disk_faults: Arc<DiskFaults>,
    space_monitor: Option<SpaceMonitor>,
    ring: Option<WriteRing>,
    counters: Counters,
    /// The node is finishing its turn and has not yet written to a client.
    should_flush_peers_first: bool,
    /// The time that writes of at least [`LARGE_OUTPUT_BYTES`] to clients have taken in this turn.
    large_output_duration: Duration,
    outcome: Option<Result<(), String>>,
}

impl Host for RuntimeHost {
    fn read_clock(&mut self) -> Instant {
        read_clock()
    }

    fn read_wall_clock(&mut self) -> WallTime {
        system::read_wall_clock()
    }

    fn read_cpu_time(&mut self) -> Option<Duration> {
        Some(system::read_cpu_time())
    }

    fn send_frame(&mut self, address: &str, lane: FrameLane, frame: &[u8]) {
        self.peers.send_frame(address, lane, frame, &mut self.counters);
    }

    fn submit_job(&mut self, lane: JobLane, job: Job) {
        self.lanes.submit_job(lane, job);
    }

    fn submit_write(&mut self, write: SyncedWrite) {
        let write = self.counters.log_writes.time_write(write);
        let result = match &mut self.ring {
            Some(ring) => ring.submit_write(write),
            None => Err(write),
        };
        if let Err(write) = result {
            self.lanes.submit_job(JobLane::Log, write.into_job());
        }
    }

    fn run_scan_job(&mut self, job: Box<dyn ScanJob>, may_run_inline: bool) -> Option<JobOutput> {
        self.scan_jobs.start_job(job, may_run_inline && !self.disk_faults.is_active(), &self.lanes)
    }

    fn record_engine_backlog(&mut self) {
        self.engine.record_backlog();
    }

    fn get_engine_damage(&mut self) -> Option<StorageError> {
        self.engine.get_damage()
    }

    fn get_disk_space(&mut self) -> DiskSpace {
        let space = self.space_monitor.as_ref().map(SpaceMonitor::get_space).unwrap_or_default();
        if self.disk_faults.is_full() { DiskSpace { level: SpaceLevel::Full, ..space } } else { space }
    }

    fn write_client(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        // Prepares and probes must not wait behind one system call per client.
        if std::mem::take(&mut self.should_flush_peers_first) {
            self.peers.flush_connections(&mut self.counters);
        }
        let started_at = (bytes.len() >= LARGE_OUTPUT_BYTES).then(read_clock);
        let written_bytes = self.clients.write_client(connection, bytes, &mut self.counters);
        self.large_output_duration += started_at.map_or(Duration::ZERO, |time| read_clock() - time);
        written_bytes
    }

    fn is_replica_port(&mut self, connection: ConnectionId) -> bool {
        self.clients.find_listener_index(connection) == Some(1)
    }

    fn has_unread_input(&self, connection: ConnectionId) -> bool {
        self.clients.has_unread_input(connection)
    }

    fn has_pending_input(&self) -> bool {
        self.clients.has_pending_input()
    }

    fn get_accept_backlog_start(&self) -> Option<Instant> {
        self.clients.listeners.iter().filter_map(Listener::get_backlog_start).min()
    }

    fn set_client_paused(&mut self, connection: ConnectionId, is_paused: bool) {
        self.clients.set_client_paused(connection, is_paused);
    }

    fn count_unacknowledged_bytes(&self, connection: ConnectionId) -> Option<usize> {
        self.clients.count_unacknowledged_bytes(connection)
    }

    fn has_undelivered_output(&self, connection: ConnectionId) -> bool {
        self.clients.has_undelivered_output(connection)
    }

    fn has_received_input_end(&self, connection: ConnectionId) -> bool {
        self.clients.has_received_input_end(connection)
    }

    fn close_client(&mut self, connection: ConnectionId) {
        self.clients.close_client(connection);
    }

    fn count_event(&mut self, name: &'static str) {
        self.counters.count_event(name);
    }

    fn stop_node(&mut self, result: Result<(), String>) {
        if !matches!(self.outcome, Some(Err(_))) {
            self.outcome = Some(result);
        }
    }
}

/// Runs one node on real sockets and threads.
pub struct Driver {
    poll: Poll,
    events: Events,
    mailbox: Arc<Mailbox>,
    messages: Vec<Message>,
    peer_buffers: ReadBuffers,
    client_buffers: ReadBuffers,
    client_share: TurnShare,
    host: RuntimeHost,
    loop_cpu: Option<LoopCpu>,
    reserves_busy_cpu: bool,
    shutdown_deadline: Instant,
}

impl Driver {
    /// Creates a driver whose jobs use `storage`.
    pub fn new(settings: DriverSettings, storage: &SharedStorage) -> io::Result<Self> {
        let poll = Poll::new()?;
        let registry = poll.registry();
        let mailbox = Arc::new(Mailbox::new(Waker::new(registry, Source::Mailbox.into())?));
        let disk_faults = Arc::new(DiskFaults::default());
        if let Some(path) = settings.fault_file {
            let (disk_faults, mailbox) = (Arc::downgrade(&disk_faults), mailbox.clone());
            spawn_thread("faults", move || watch_fault_file(path, disk_faults, mailbox))?;
        }
        let security = Arc::new(settings.security);
        let peer_listener = Listener::register(settings.peer_listener, registry, Source::PeerListener)?;
        let client_listeners = (settings.client_listeners.into_iter())
            .map(|socket| Listener::register(socket, registry, Source::ClientListener));
        let ring = settings
            .uses_io_uring
            .then(|| WriteRing::new(storage.disk.clone(), disk_faults.clone(), registry));
        let host = RuntimeHost {
            peers: Peers::new(
                peer_listener,
                settings.peer_address,
                registry.try_clone()?,
                security.clone(),
                mailbox.clone(),
            ),
            clients: Clients::new(
                client_listeners.collect::<Result<_, _>>()?,
                registry.try_clone()?,
                security,
                settings.max_clients,
                settings.io_thread_count,
                &mailbox,
            ),
            lanes: Lanes::new(storage, &mailbox, &disk_faults),
            engine: storage.engine.clone(),
            scan_jobs: ScanJobs::new(storage.engine.clone(), settings.uses_io_uring, registry)?,
            disk_faults,
            space_monitor: settings.space_monitor,
            ring: ring.transpose()?,
            counters: Counters::default(),
            should_flush_peers_first: false,
            large_output_duration: Duration::ZERO,
            outcome: None,
        };
        Ok(Self {
            poll,
            events: Events::with_capacity(MAX_POLL_EVENTS),
            mailbox,
            messages: Vec::new(),
            peer_buffers: ReadBuffers::new(PEER_READ_BYTES),
            client_buffers: ReadBuffers::new(clients::READ_BYTES),
            client_share: TurnShare::default(),
            host,
            loop_cpu: settings.loop_cpu,
            reserves_busy_cpu: settings.reserves_busy_cpu,
            shutdown_deadline: Instant::NEVER,
        })
    }

    /// Returns a handle for other threads.
    pub fn get_handle(&self) -> DriverHandle {
        DriverHandle { mailbox: self.mailbox.clone(), log_writes: self.host.counters.log_writes.clone() }
    }

    /// Runs `node` until it stops. `describe_node` adds the node's readiness and metrics to a report.
    pub fn run_node<N: Node + 'static>(
        mut self,
        node: &mut N,
        describe_node: fn(&mut N, &mut Report),
    ) -> anyhow::Result<()> {
        let mut node_deadline = Instant::ZERO;
        system::request_time_slice(TIME_SLICE);
        self.loop_cpu.map(LoopCpu::pin_thread).transpose()?;
        if self.reserves_busy_cpu
            && let Err(error) = start_core_reservation()
        {
            tracing::info!(%error, "the event loop cannot reserve a core");
        }
        let mut delay_logger = DelayLogger::open();

        loop {
            self.wait_for_events(node_deadline)?;
            let start_time = read_clock();
            self.handle_messages(node, describe_node);
            self.serve_peers(node, start_time);
            let client_duration = self.serve_clients(node)?;
            if client_duration >= MIN_REPOLL_DURATION {
                self.poll_sockets(Some(Duration::ZERO))?;
                self.serve_peers(node, read_clock());
            }
            // A log write that finished meanwhile is acknowledged, and followed by the next, in this turn.
            self.handle_messages(node, describe_node);
            self.host.should_flush_peers_first = true;
            node_deadline = node.finish_turn(&mut self.host);
            self.host.should_flush_peers_first = false;
            self.host.peers.flush_connections(&mut self.host.counters);
            self.host.clients.submit_transfers();
            node_deadline = node_deadline.min(self.host.scan_jobs.submit_reads());
            let duration = read_clock() - start_time;
            let client_duration = client_duration + std::mem::take(&mut self.host.large_output_duration);
            self.client_share.record_turn(duration.saturating_sub(client_duration), CLIENT_TIME_PER_TURN);
            self.host.counters.record_turn(start_time, duration, node_deadline);
            delay_logger.iter_mut().for_each(|logger| logger.record_work("turn", duration));
            if let Some(outcome) = self.host.outcome.take() {
                return outcome.map_err(|message| anyhow!(message));
            }
            if start_time >= self.shutdown_deadline {
                bail!("stopped before the hand-over was complete");
            }
        }
    }

    fn wait_for_events(&mut self, node_deadline: Instant) -> io::Result<()> {
        let RuntimeHost { peers, clients, ring, .. } = &mut self.host;
        clients.finish_transfers();
        let node_deadline = ring.as_ref().map_or(Instant::NEVER, WriteRing::get_deadline).min(node_deadline);
        let deadline =
            node_deadline.min(peers.get_deadline()).min(clients.get_deadline()).min(self.shutdown_deadline);

        let mut timeout = deadline - read_clock();
        if !timeout.is_zero() && clients.run_waiting_transfers(&mut self.client_buffers) {
            clients.finish_transfers();
            timeout = Duration::ZERO;
        }
        if !timeout.is_zero() && !self.mailbox.begin_sleep() {
            timeout = Duration::ZERO;
        }
        // `Poll` rounds a timeout up to whole milliseconds, which would multiply a short batching delay.
        if !timeout.is_zero() && timeout < Duration::from_millis(1) {
            system::wait_until_readable(&self.poll, std::mem::take(&mut timeout));
        }
        self.poll_sockets((deadline != Instant::NEVER || timeout.is_zero()).then_some(timeout))?;
        self.host.clients.start_reads(&mut self.host.counters);
        Ok(())
    }

    /// Records the readiness of all sockets.
    fn poll_sockets(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let mut event_count = self.poll_events(timeout)?;
        for _ in 0..self.host.clients.get_connection_count().div_ceil(MAX_POLL_EVENTS) {
            if event_count == MAX_POLL_EVENTS {
                event_count = self.poll_events(Some(Duration::ZERO))?;
            }
        }
        Ok(())
    }

    /// Records up to [`MAX_POLL_EVENTS`] events, and returns their number.
    fn poll_events(&mut self, mut timeout: Option<Duration>) -> io::Result<usize> {
        let RuntimeHost { peers, clients, .. } = &mut self.host;
        // A process that resumes after SIGSTOP gets EINTR. It must see what arrived before its timers run.
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            if error.kind() != ErrorKind::Interrupted {
                return Err(error);
            }
            timeout = Some(Duration::ZERO);
        }
        for event in &self.events {
            match Source::from(event.token()) {
                Source::Mailbox => {}
                Source::PeerListener => peers.listener.ready_at = Instant::ZERO,
                Source::ClientListener => {
                    clients.listeners.iter_mut().for_each(|listener| listener.ready_at = Instant::ZERO)
                }
                Source::Peer(id) => peers.record_event(id, event),
                Source::Client(id) => clients.record_event(id, event),
            }
        }
        Ok(self.events.iter().count())
    }

    fn handle_messages<N: Node + 'static>(&mut self, node: &mut N, describe_node: fn(&mut N, &mut Report)) {
        let host = &mut self.host;
        match host.ring.as_mut().and_then(WriteRing::poll_write) {
            Some(Ok(output)) => node.handle_event(host, Event::JobFinished(output)),
            Some(Err(write)) => host.lanes.submit_job(JobLane::Log, write.into_job()),
            None => {}
        }
        while let Some(output) = host.scan_jobs.poll_job(&host.lanes) {
            node.handle_event(host, Event::JobFinished(output));
        }
        self.mailbox.take_messages(&mut self.messages);
        for message in self.messages.drain(..) {
            match message {
                Message::JobFinished(output) => node.handle_event(host, Event::JobFinished(output)),
                Message::TransfersFinished => {}
                Message::NameDialed(link, socket) => host.peers.continue_dial(link, socket),
                Message::FaultsChanged(faults) => host.peers.faults = faults,
                Message::ReportRequested(sender) => {
                    let mut report = host.counters.build_report(&host.peers, &host.clients);
                    describe_node(node, &mut report);
                    host.space_monitor.iter().for_each(|monitor| monitor.describe_space(&mut report));
                    report.is_ready &= self.shutdown_deadline == Instant::NEVER;
                    sender.try_send(report).ok();
                }
                Message::UpdateRequested(update) => update(node, host),
                Message::ShutdownRequested if self.shutdown_deadline == Instant::NEVER => {
                    tracing::info!("shutdown requested");
                    self.shutdown_deadline = read_clock() + SHUTDOWN_TIMEOUT;
                    host.clients.is_stopping = true;
                    node.handle_event(host, Event::ShutdownRequested);
                }
                Message::ShutdownRequested => self.shutdown_deadline = Instant::ZERO,
            }
        }
    }

    fn serve_peers(&mut self, node: &mut impl Node, now: Instant) {
        self.report_input_ends(node);
        let host = &mut self.host;
        host.peers.accept_connections();
        for _ in 0..host.peers.get_ready_count() {
            if let Some(mut input) = host.peers.read_input(&mut self.peer_buffers, &mut host.counters) {
                let result = input.visit_frames(|frame| node.handle_event(host, Event::Frame(frame)));
                host.peers.finish_input(input, result);
            }
        }
        host.peers.run_timers(now);
        while let Some(address) = host.peers.take_unreachable_address() {
            node.handle_event(host, Event::PeerUnreachable(&address));
        }
    }

    fn report_input_ends(&mut self, node: &mut impl Node) {
        while let Some(id) = self.host.clients.take_input_end() {
            node.handle_event(&mut self.host, Event::ClientInputEnding(id));
        }
    }

    /// Reports the input ends and the connections that the latest poll has shown. Accepts at most `accept_count`, and reduces that.
    fn accept_clients(&mut self, node: &mut impl Node, accept_count: &mut usize) {
        self.report_input_ends(node);
        while *accept_count > 0
            && let Some((id, address)) = self.host.clients.accept_client(&mut self.host.counters)
        {
            *accept_count -= 1;
            self.report_input_ends(node);
            node.handle_event(&mut self.host, Event::ClientConnected(id, &address));
        }
        self.host.clients.listeners.iter_mut().for_each(Listener::update_backlog);
    }

    /// Accepts and reads clients within the turn's budget, and returns the duration of the reads.
    fn serve_clients(&mut self, node: &mut impl Node) -> io::Result<Duration> {
        let (factor, mut accept_count) = (self.client_share.get_factor(), CLIENT_ACCEPTS_PER_TURN);
        self.host.clients.run_timers(read_clock());
        self.accept_clients(node, &mut accept_count);
        let start_time = read_clock();
        let (max_byte_count, max_duration) =
            (CLIENT_BYTES_PER_TURN * factor as usize, CLIENT_TIME_PER_TURN * factor);
        let (mut byte_count, mut duration) = (0, Duration::ZERO);
        for _ in 0..self.host.clients.get_ready_count() {
            if self.host.clients.read_ahead(&mut self.client_buffers, max_byte_count - byte_count) {
                self.poll_sockets(Some(Duration::ZERO))?;
                self.accept_clients(node, &mut accept_count);
            }
            let host = &mut self.host;
            if let Some(event) = host.clients.poll_client(&mut self.client_buffers, &mut host.counters) {
                if let Event::ClientData(_, bytes) = event {
                    byte_count += bytes.len();
                }
                node.handle_event(host, event);
            }
            duration = read_clock() - start_time;
            if byte_count >= max_byte_count || duration >= max_duration {
                break;
            }
        }
        Ok(duration)
    }
}
