//! Runs a scriptable node on a real driver.

use std::collections::HashMap;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use rushkv_runtime::security::{
    AUTHORITY_FILE, CERTIFICATE_FILE, PEER_SECRET_FILE, PRIVATE_KEY_FILE, Security,
};
use rushkv_runtime::{
    AbsentEngine, Driver, DriverHandle, DriverSettings, FileDisk, SharedStorage, bind_listener,
};
use rushkv_types::driver::{ConnectionId, Event, FrameLane, Host, Node};
use rushkv_types::{Duration, Instant};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(20);

type Action = Box<dyn FnOnce(&mut dyn Host) + Send>;

#[derive(Debug, PartialEq, Eq)]
pub enum Observation {
    Frame(Vec<u8>),
    Unreachable(String),
    Job(u32),
    ClientInputEnded,
    ClientClosed,
}

/// Reports its events, and echoes client bytes with backpressure. The byte `q` closes a client, and `t` returns the
/// number of turns.
struct TestNode {
    actions: Receiver<Action>,
    observations: Sender<Observation>,
    unsent: HashMap<ConnectionId, Vec<u8>>,
    turn_count: Arc<AtomicU64>,
}

impl TestNode {
    fn echo_bytes(&mut self, host: &mut dyn Host, id: ConnectionId, bytes: &[u8]) {
        let unsent = self.unsent.entry(id).or_default();
        unsent.extend_from_slice(bytes);
        unsent.drain(..host.write_client(id, unsent));
        host.set_client_paused(id, !unsent.is_empty());
    }
}

impl Node for TestNode {
    fn handle_event(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let observation = match event {
            Event::Frame(frame) => Observation::Frame(frame.to_vec()),
            Event::PeerUnreachable(address) => Observation::Unreachable(address.to_owned()),
            Event::JobFinished(output) => Observation::Job(*output.downcast().unwrap()),
            Event::ClientClosed(_) => Observation::ClientClosed,
            Event::ClientInputEnding(_) => return,
            Event::ClientInputEnded(id) => {
                host.write_client(id, b" and the end");
                Observation::ClientInputEnded
            }
            Event::ClientConnected(..) => return,
            Event::ClientData(id, [b'q', ..]) => {
                host.write_client(id, b"closing");
                return host.close_client(id);
            }
            Event::ClientData(id, b"t") => {
                return self.echo_bytes(host, id, &self.turn_count.load(Ordering::Relaxed).to_le_bytes());
            }
            Event::ClientData(id, bytes) => {
                assert!(self.unsent.get(&id).is_none_or(Vec::is_empty), "a paused connection delivered data");
                return self.echo_bytes(host, id, bytes);
            }
            Event::ClientWritable(id) => return self.echo_bytes(host, id, &[]),
            Event::ShutdownRequested => return host.stop_node(Ok(())),
        };
        self.observations.send(observation).ok();
    }

    fn finish_turn(&mut self, host: &mut dyn Host) -> Instant {
        self.turn_count.fetch_add(1, Ordering::Relaxed);
        self.actions.try_iter().for_each(|action| action(host));
        Instant::NEVER
    }
}

pub struct RunningNode {
    pub peer_address: String,
    pub client_address: String,
    pub observations: Receiver<Observation>,
    pub handle: DriverHandle,
    actions: Sender<Action>,
    turn_count: Arc<AtomicU64>,
    fault_file: PathBuf,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
    pub directory: TempDir,
}

impl RunningNode {
    pub fn start(security: Security) -> Self {
        Self::start_at("127.0.0.1:0", security, false)
    }

    pub fn start_at(peer_address: &str, security: Security, uses_io_uring: bool) -> Self {
        Self::start_driver(peer_address, security, uses_io_uring, 2)
    }

    pub fn start_with_clients(security: Security, max_clients: usize) -> Self {
        Self::start_driver("127.0.0.1:0", security, false, max_clients)
    }

    fn start_driver(peer_address: &str, security: Security, uses_io_uring: bool, max_clients: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [peer_listener, client_listener] =
            [peer_address, "127.0.0.1:0"].map(|address| bind_listener(address.parse().unwrap()).unwrap());
        let [peer_address, client_address] =
            [&peer_listener, &client_listener].map(|socket| socket.local_addr().unwrap().to_string());
        let fault_file = directory.path().join("faults");
        let settings = DriverSettings {
            peer_listener,
            peer_address: peer_address.clone(),
            client_listeners: vec![client_listener],
            max_clients,
            io_thread_count: 2,
            security,
            fault_file: Some(fault_file.clone()),
            loop_cpu: None,
            reserves_busy_cpu: false,
            space_monitor: None,
            uses_io_uring,
        };
        let storage =
            SharedStorage { disk: Arc::new(FileDisk::new(directory.path())), engine: Arc::new(AbsentEngine) };
        let driver = Driver::new(settings, &storage).unwrap();
        let ((actions, action_receiver), (observation_sender, observations)) = (channel(), channel());
        let turn_count = Arc::<AtomicU64>::default();
        let mut node = TestNode {
            actions: action_receiver,
            observations: observation_sender,
            unsent: HashMap::new(),
            turn_count: turn_count.clone(),
        };
        let handle = driver.get_handle();
        let thread =
            Some(std::thread::spawn(move || driver.run_node(&mut node, |_, report| report.is_ready = true)));
        Self {
            peer_address,
            client_address,
            observations,
            handle,
            actions,
            turn_count,
            fault_file,
            thread,
            directory,
        }
    }

    pub fn get_turn_count(&self) -> u64 {
        self.turn_count.load(Ordering::Relaxed)
    }

    /// Runs `action` in the node's next turn. The report request causes that turn.
    pub fn queue_action(&self, action: impl FnOnce(&mut dyn Host) + Send + 'static) {
        self.actions.send(Box::new(action)).unwrap();
        self.handle.update_node(|_: &mut TestNode, _| {});
    }

    pub fn send_frame(&self, address: &str, lane: FrameLane, frame: &[u8]) {
        let (address, frame) = (address.to_owned(), frame.to_vec());
        self.queue_action(move |host| host.send_frame(&address, lane, &frame));
    }

    pub fn receive_observation(&self) -> Observation {
        self.observations.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn has_metric(&self, line: &str) -> bool {
        let metrics = self.handle.fetch_report().map(|report| report.encode_metrics()).unwrap_or_default();
        metrics.lines().any(|candidate| candidate == line)
    }

    pub fn connect_client(&self) -> TcpStream {
        let socket = TcpStream::connect(&self.client_address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }

    pub fn set_faults(&self, text: &str) {
        std::fs::write(&self.fault_file, text).unwrap();
    }
}

impl Drop for RunningNode {
    fn drop(&mut self) {
        self.handle.request_shutdown();
        self.thread.take().unwrap().join().unwrap().unwrap();
    }
}

pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = std::time::Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(std::time::Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Creates a node credentials directory with a new self-signed certificate.
pub fn create_credentials(secret_byte: u8) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let generated = rcgen::generate_simple_self_signed(["rushkv".to_owned()]).unwrap();
    for (name, contents) in [
        (AUTHORITY_FILE, generated.cert.pem().into_bytes()),
        (CERTIFICATE_FILE, generated.cert.pem().into_bytes()),
        (PRIVATE_KEY_FILE, generated.signing_key.serialize_pem().into_bytes()),
        (PEER_SECRET_FILE, vec![secret_byte; 32]),
    ] {
        std::fs::write(directory.path().join(name), contents).unwrap();
    }
    directory
}
