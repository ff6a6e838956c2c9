//! A model cluster on virtual time. Each partition holds one counter: a write increments it, a read returns it.
//! The two servers after a partition's primary are its backups, and server `i` is in zone `i % 3`.

use std::collections::{BTreeMap, VecDeque};

use rushkv_client::{CallError, CallResult, ClientCore, ClientSettings, Request, Transport};
use rushkv_resp::native::{
    self, Call, ClientFrame, DeclineReason, Endpoint, Envelope, Members, ReadMode, Route,
};
use rushkv_resp::{peek_request, split_arguments};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{
    Duration, Epoch, FeatureVersion, Instant, PartitionId, Version, WallTime, compute_slot, get_partition,
    get_slot_range,
};

use crate::pipelines::StringStore;

pub const SERVER_COUNT: usize = 6;
pub const PARTITION_COUNT: u32 = 6;
const ADDRESSES: [&str; SERVER_COUNT] = ["s0:1", "s1:1", "s2:1", "s3:1", "s4:1", "s5:1"];
const ZONES: [&str; 3] = ["z0", "z1", "z2"];
const INITIAL_WALL_TIME: WallTime = 1_000_000_000;

/// The behavior of one server. The default is a healthy one.
#[derive(Clone, Default)]
pub struct Server {
    pub is_frozen: bool,
    pub is_down: bool,
    /// It executes calls, but its output is lost.
    pub loses_output: bool,
    /// It receives no new routes.
    pub is_isolated: bool,
    /// It reads the calls for this partition, and never answers them.
    pub held_partition: Option<usize>,
    /// It reads one frame per connection and millisecond.
    pub is_slow: bool,
    /// It sends a `Load` frame whenever frames remain unread.
    pub reports_load: bool,
    /// It sends one in every millisecond, like a server whose turns are long.
    pub always_reports_load: bool,
    /// It executes the frames of one millisecond in reverse order.
    pub reverses_frames: bool,
    pub clock_offset_ms: i64,
    pub cluster: rushkv_types::ClusterId,
    pub handshake_error: Option<&'static str>,
    pub call_error: Option<&'static str>,
    /// Its answer to every read as a backup.
    pub decline_reason: Option<DeclineReason>,
    /// The milliseconds for which its output is in transit.
    pub delay_ms: u64,
    pub routes: Vec<(Epoch, usize)>,
    pub connect_count: usize,
    pub call_count: usize,
    /// That of the latest `Deadline` frame.
    pub write_deadline: Duration,
}

#[derive(Default)]
struct Connection {
    server_index: usize,
    is_native: bool,
    is_subscribed: bool,
    is_silently_dead: bool,
    is_blocked: bool,
    input: Vec<u8>,
    /// Output, with the time at which it joins `output`.
    delayed_output: VecDeque<(Instant, Vec<u8>)>,
    output: VecDeque<u8>,
}

/// The open connections.
#[derive(Default)]
pub struct Network {
    connections: BTreeMap<ConnectionId, Connection>,
    opened_servers: Vec<usize>,
    pub write_count: usize,
    /// The size of each connection's receive buffer, and of each delivery to the client.
    pub max_chunk_bytes: usize,
}

impl Transport for Network {
    fn open_connection(&mut self, connection: ConnectionId, address: &str) {
        let server_index = ADDRESSES.iter().position(|&known| known == address).unwrap();
        self.opened_servers.push(server_index);
        assert!(
            self.connections.insert(connection, Connection { server_index, ..Default::default() }).is_none()
        );
    }

    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize {
        let (connection, size) =
            (self.connections.get_mut(&connection).unwrap(), bytes.len().min(self.max_chunk_bytes));
        self.write_count += 1;
        connection.input.extend_from_slice(&bytes[..size]);
        connection.is_blocked = size < bytes.len();
        size
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection).unwrap();
    }
}

/// The replicated state of one partition.
#[derive(Clone, Default)]
pub struct Partition {
    pub epoch: Epoch,
    pub primary_index: usize,
    /// The command of each applied write. Its version is its index plus 1.
    pub log: Vec<Vec<u8>>,
    pub sessions: BTreeMap<u32, (Envelope, Version)>,
    /// The data of batches.
    pub store: StringStore,
}

impl Partition {
    fn execute_fence(&mut self, call: Call<'_>, wall_time: WallTime, output: &mut Vec<u8>) {
        let envelope = call.envelope.unwrap();
        let record = self.sessions.entry(envelope.session_slot).or_default();
        if record.0.sequence < envelope.sequence {
            *record = (envelope, Version::NONE);
        }
        let batch = Some(native::Batch::default());
        self.store.execute_batch(Call { commands: &[], batch, ..call }, wall_time, output);
    }
}

/// Returns the partition of `commands`, and their subcommand if they are an `RKV.PARTITION`.
fn parse_target(commands: &[u8]) -> (usize, Option<&[u8]>) {
    match peek_request(commands).filter(|_| commands[0] == b'*') {
        Some(([_, number], _)) if commands[2..].starts_with(b"\r\n$13\r\nRKV.PARTITION") => {
            (usize::from(number[0] - b'0'), Some(split_arguments(commands)[2]))
        }
        Some(([_, key], _)) => (get_partition(compute_slot(key), PARTITION_COUNT).to_index(), None),
        None => (usize::from(commands[0] - b'0'), None),
    }
}

pub struct Cluster {
    pub client: ClientCore<usize>,
    pub now: Instant,
    pub feature_version: FeatureVersion,
    pub network: Network,
    pub servers: Vec<Server>,
    pub partitions: Vec<Partition>,
    /// For each call, the text of its reply or its error.
    pub results: Vec<Option<Result<String, CallError>>>,
}

impl Cluster {
    /// Creates a cluster in which server `i` is the primary of partition `i`, and a client that knows server 0.
    pub fn new(seed: u64, configure: impl FnOnce(&mut ClientSettings)) -> Self {
        let mut settings = ClientSettings::new(vec![ADDRESSES[0].to_owned()]);
        configure(&mut settings);
        let routes: Vec<_> = (0..SERVER_COUNT).map(|index| (Epoch::FIRST, index)).collect();
        let create_partition =
            |primary_index| Partition { epoch: Epoch(1), primary_index, ..Default::default() };
        Self {
            client: ClientCore::new(settings, seed),
            now: Instant::ZERO,
            feature_version: FeatureVersion::LATEST,
            network: Network { max_chunk_bytes: usize::MAX, ..Default::default() },
            servers: vec![Server { routes, ..Default::default() }; SERVER_COUNT],
            partitions: (0..SERVER_COUNT).map(create_partition).collect(),
            results: Vec::new(),
        }
    }

    /// Creates a cluster whose client has its subscriptions, and a connection to every server.
    pub fn start_connected() -> Self {
        Self::start_configured(|_| {})
    }

    pub fn start_configured(configure: impl FnOnce(&mut ClientSettings)) -> Self {
        let mut cluster = Self::new(1, configure);
        (0..PARTITION_COUNT).for_each(|partition| _ = cluster.submit_call(partition, false));
        cluster.advance_time(100);
        cluster
    }

    /// Submits a call whose command is its own index, and returns that index.
    pub fn submit_call(&mut self, partition: u32, is_write: bool) -> usize {
        let slot = get_slot_range(PartitionId(partition), PARTITION_COUNT).start;
        let commands = format!("{partition} {}", self.results.len());
        self.submit_request(Request { slot, is_write, commands: commands.as_bytes(), ..Request::default() })
    }

    pub fn submit_request(&mut self, request: Request<'_>) -> usize {
        let index = self.results.len();
        let rejection = self.client.submit_call(self.now, request, index).err();
        self.results.push(rejection.map(|(_, error)| Err(error)));
        index
    }

    pub fn move_primary(&mut self, partition: usize, primary_index: usize) {
        self.partitions[partition].epoch += 1;
        self.partitions[partition].primary_index = primary_index;
    }

    pub fn count_subscriptions(&self) -> usize {
        self.network.connections.values().filter(|connection| connection.is_subscribed).count()
    }

    /// Makes the existing connections drop all bytes in both directions.
    pub fn break_connections_silently(&mut self, server_index: usize) {
        let connections = self.network.connections.values_mut();
        connections
            .for_each(|connection| connection.is_silently_dead |= connection.server_index == server_index);
    }

    /// Runs one turn of the client and of each server per millisecond.
    pub fn advance_time(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            self.client.finish_turn(self.now, &mut self.network, &mut record_result(&mut self.results));
            self.network.opened_servers.drain(..).for_each(|index| self.servers[index].connect_count += 1);
            self.push_routes();
            for (id, mut connection) in std::mem::take(&mut self.network.connections) {
                if self.servers[connection.server_index].is_down {
                    self.client.handle_closed(self.now, id, "refused");
                    continue;
                }
                if !self.servers[connection.server_index].is_frozen && !connection.is_silently_dead {
                    self.serve_connection(&mut connection);
                    self.deliver_output(id, &mut connection);
                }
                self.network.connections.insert(id, connection);
            }
        }
    }

    fn deliver_output(&mut self, id: ConnectionId, connection: &mut Connection) {
        if std::mem::take(&mut connection.is_blocked) {
            self.client.handle_writable(self.now, id);
        }
        let bytes: Vec<u8> =
            connection.output.drain(..connection.output.len().min(self.network.max_chunk_bytes)).collect();
        connection.is_silently_dead = self.servers[connection.server_index].loses_output && !bytes.is_empty();
        if !bytes.is_empty() && !connection.is_silently_dead {
            self.client.handle_data(self.now, id, &bytes, &mut record_result(&mut self.results));
        }
    }

    fn push_routes(&mut self) {
        let routes: Vec<_> = self.partitions.iter().map(|state| (state.epoch, state.primary_index)).collect();
        for (server_index, server) in self.servers.iter_mut().enumerate() {
            if !server.is_frozen && !server.is_isolated && server.routes != routes {
                server.routes.clone_from(&routes);
                let connections = self.network.connections.values_mut();
                connections
                    .filter(|connection| connection.server_index == server_index && connection.is_subscribed)
                    .for_each(|connection| connection.output.extend(encode_routes(server)));
            }
        }
    }

    fn serve_connection(&mut self, connection: &mut Connection) {
        let (server_index, mut output) = (connection.server_index, Vec::new());
        let wall_time =
            self.get_wall_time().saturating_add_signed(self.servers[server_index].clock_offset_ms);
        if !connection.is_native && connection.input.ends_with(b"RKV.NATIVE\r\n$1\r\n1\r\n") {
            connection.input.clear();
            output.extend_from_slice(format!("+{}\r\n", self.servers[server_index].cluster).as_bytes());
            match self.servers[server_index].handshake_error {
                Some(error) => output.extend_from_slice(error.as_bytes()),
                None => connection.is_native = native::write_handshake_reply(&mut output, b"1", wall_time),
            }
        }
        let (mut frames, mut offset) = (Vec::new(), 0);
        while connection.is_native
            && (frames.is_empty() || !self.servers[server_index].is_slow)
            && let Some((frame, size)) = native::parse_client_frame(&connection.input[offset..]).unwrap()
        {
            frames.push(frame);
            offset += size;
        }
        let Server { reports_load, always_reports_load, .. } = self.servers[server_index];
        if connection.is_native && (always_reports_load || (reports_load && offset < connection.input.len()))
        {
            native::write_load(&mut output, native::Load { has_backlog: true, ..Default::default() });
        }
        if self.servers[server_index].reverses_frames {
            frames.reverse();
        }
        for frame in frames {
            match frame {
                ClientFrame::Call(call) => self.execute_call(server_index, call, &mut output),
                ClientFrame::Shed(_) => {}
                ClientFrame::Deadline(deadline) => self.servers[server_index].write_deadline = deadline,
                ClientFrame::Unsubscribe => connection.is_subscribed = false,
                ClientFrame::Ping => native::write_pong(&mut output, wall_time, self.feature_version),
                ClientFrame::Subscribe | ClientFrame::SubscribeMembers => {
                    connection.is_subscribed = true;
                    output.extend(encode_routes(&self.servers[server_index]));
                }
            }
        }
        connection.input.drain(..offset);
        let delay = Duration::from_millis(self.servers[server_index].delay_ms);
        connection.delayed_output.push_back((self.now + delay, output));
        while let Some((_, bytes)) = connection.delayed_output.pop_front_if(|(time, _)| *time <= self.now) {
            connection.output.extend(bytes);
        }
    }

    fn get_wall_time(&self) -> WallTime {
        INITIAL_WALL_TIME + self.now.0 / 1_000_000
    }

    fn execute_call(&mut self, server_index: usize, call: Call<'_>, output: &mut Vec<u8>) {
        let (partition, subcommand) = parse_target(call.commands);
        let wall_time = self.get_wall_time();
        let (server, state) = (&mut self.servers[server_index], &mut self.partitions[partition]);
        server.call_count += 1;
        if server.held_partition == Some(partition) {
            return;
        }
        let (epoch, primary_index) = server.routes[partition];
        if primary_index != server_index && call.read_mode != ReadMode::Primary {
            let is_backup = list_backups(state.primary_index).contains(&server_index);
            if let Some(reason) = server.decline_reason.or((!is_backup).then_some(DeclineReason::NotBackup)) {
                return native::write_decline(output, call.tag, reason);
            }
        } else if primary_index != server_index {
            let route =
                Route { partition: PartitionId(partition as u32), epoch, address: ADDRESSES[primary_index] };
            return native::write_redirect(output, call.tag, route);
        }
        if let Some(error) = server.call_error.or((epoch != state.epoch).then_some("-TRYAGAIN no lease\r\n"))
        {
            return native::write_reply(output, call.tag, Version::NONE, error.as_bytes());
        }
        if call.batch.is_some() {
            return state.store.execute_batch(call, wall_time, output);
        }
        if subcommand == Some(b"FENCE") {
            return state.execute_fence(call, wall_time, output);
        }
        let Some(envelope) = call.envelope else {
            return native::write_reply(
                output,
                call.tag,
                Version::NONE,
                format!(":{}\r\n", state.log.len()).as_bytes(),
            );
        };
        state.sessions.retain(|_, (record, _)| record.expires_at > wall_time);
        let version = match state.sessions.get(&envelope.session_slot) {
            Some(&(record, version)) if record.sequence == envelope.sequence => version,
            record
                if envelope.expires_at <= wall_time
                    || record.is_some_and(|record| record.0.sequence > envelope.sequence) =>
            {
                return native::write_reply(output, call.tag, Version::NONE, b"-EXPIRED envelope\r\n");
            }
            _ if envelope.expires_at > wall_time + native::MAX_ENVELOPE_LIFETIME_MS => {
                let error = format!(
                    "-EXPIRED deadline {} is too distant at time {wall_time}\r\n",
                    envelope.expires_at
                );
                return native::write_reply(output, call.tag, Version::NONE, error.as_bytes());
            }
            record => {
                let expires_at = envelope.expires_at.max(record.map_or(0, |record| record.0.expires_at));
                state.log.push(call.commands.to_vec());
                let version = Version(state.log.len() as u64);
                state.sessions.insert(envelope.session_slot, (Envelope { expires_at, ..envelope }, version));
                version
            }
        };
        native::write_reply(output, call.tag, version, format!(":{version}\r\n").as_bytes());
    }
}

fn list_backups(primary_index: usize) -> [usize; 2] {
    [1, 2].map(|offset| (primary_index + offset) % SERVER_COUNT)
}

fn encode_routes(server: &Server) -> Vec<u8> {
    let build_route = |(&(epoch, index), partition): (&(Epoch, usize), u32)| Route {
        partition: PartitionId(partition),
        epoch,
        address: ADDRESSES[index],
    };
    let mut frame = Vec::new();
    native::write_routes(&mut frame, PARTITION_COUNT, server.routes.iter().zip(0..).map(build_route));
    let build_endpoint = |index: usize| Endpoint { address: ADDRESSES[index], zone: ZONES[index % 3] };
    let build_members = |(&(epoch, index), partition): (&(Epoch, usize), u32)| Members {
        partition: PartitionId(partition),
        epoch,
        primary: build_endpoint(index),
        backups: list_backups(index).map(build_endpoint).to_vec(),
    };
    native::write_members(&mut frame, server.routes.iter().zip(0..).map(build_members));
    frame
}

fn record_result(results: &mut [Option<Result<String, CallError>>]) -> impl FnMut(usize, CallResult<'_>) {
    |index, result| {
        let result = result.map(|reply| String::from_utf8_lossy(reply.bytes.trim_ascii_end()).into_owned());
        assert_eq!(results[index].replace(result), None, "call {index} completed twice");
    }
}
