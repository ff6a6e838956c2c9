//! The parts of a command for the whole cluster: pages, counts and flushes that the primary of each partition executes for this server.
//!
//! The primary runs each like the request of a client. Pages and counts are reads, and a flush has an envelope, so lost and duplicated
//! frames need only retransmission. A request follows the map until its timeout.
//!
//! The same frames carry the tokens of [`crate::compat::scan_cursors`] that a client may bring to another server. A lost one restarts a slot.

use std::collections::BTreeMap;

use rushkv_commands::{Command, ScanOptions};
use rushkv_resp::native::{Envelope, parse_expired_reply};
use rushkv_resp::{Reply, parse_integer, parse_reply};
use rushkv_types::driver::{ConnectionId, FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame, split_frame, take_value};
use rushkv_types::{
    Address, ClusterId, Duration, FeatureVersion, Instant, PartitionId, Random, SLOT_COUNT, Version,
    WallTime, get_partition,
};
use serde::{Deserialize, Serialize};

use crate::Server;
use crate::compat::keyspace_scope::MapConfirmation;
use crate::compat::scan_cursors::{get_slot, is_cluster_cursor};
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, visit_commands};
use crate::executor::tasks::CURSOR_SLOT_SHIFT;
use crate::frontend::clients::PEER_CONNECTION_ID;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);
/// The number of requests in progress for other servers, beyond which further ones are dropped.
const MAX_SERVED_REQUEST_COUNT: usize = 16_384;
/// The memory of a request without a command, with its frame.
pub(crate) const FORWARDED_REQUEST_BYTES: usize = 256;

/// The body of a [`FrameKind::KeyScan`] frame.
#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Page {
        cluster: Option<ClusterId>,
        request_id: u64,
        reply_address: &'a str,
        partition: PartitionId,
        position: u64,
        /// The `SCAN` command that carries the options.
        command: &'a [u8],
    },
    /// The RESP reply to a request.
    Reply {
        request_id: u64,
        reply: &'a [u8],
    },
    /// `token` stands for `position`, and is the result of the page at `used_cursor`.
    Token {
        cluster: Option<ClusterId>,
        token: u64,
        position: u64,
        used_cursor: u64,
    },
    /// A server of feature version 0 may drop this message, and its command then fails.
    Operation {
        cluster: Option<ClusterId>,
        request_id: u64,
        reply_address: &'a str,
        partition: PartitionId,
        #[serde(borrow)]
        operation: PartitionOperation<'a>,
    },
    /// Asks whether the flush `request_id` may still start. See [`crate::forwarding::holds`]. It needs feature version 2.
    Challenge {
        request_id: u64,
        reply_address: &'a str,
        partition: PartitionId,
        challenge: u64,
        /// The time since the arrival of the latest write of the partition that the recipient does not know.
        idle_duration: Duration,
    },
    ChallengeAnswer {
        partition: PartitionId,
        challenge: u64,
        may_start: bool,
    },
}

/// An operation on all keys of a partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum PartitionOperation<'a> {
    Count,
    /// The request id and `expires_at` form its envelope.
    Flush {
        expires_at: WallTime,
    },
    /// See [`Server::submit_watch_check`].
    CheckWatches {
        user: &'a str,
        session_id: u64,
        age: Duration,
    },
}

/// The type of the reply that a request expects.
#[derive(Clone, Copy)]
enum ReplyKind {
    Page,
    Count,
    Status,
}

struct SentRequest {
    connection: ConnectionId,
    partition: PartitionId,
    reply_kind: ReplyKind,
    frame: Vec<u8>,
    /// Whether an earlier transmission may have been executed.
    is_retransmitted: bool,
    timeout_at: Instant,
    started_at: Instant,
    sent_at: Instant,
}

/// The requests in progress, by their random ids.
pub(crate) struct ForwardedScans {
    sent_requests: BTreeMap<u64, SentRequest>,
    /// The peer address that awaits each reply of this server.
    reply_addresses: BTreeMap<u64, Address>,
    pub(crate) map_confirmations: Vec<MapConfirmation>,
    random: Random,
}

impl ForwardedScans {
    pub(crate) fn new(random: Random) -> Self {
        Self {
            sent_requests: BTreeMap::new(),
            reply_addresses: BTreeMap::new(),
            map_confirmations: Vec::new(),
            random,
        }
    }

    pub(crate) fn draw_request_id(&mut self) -> u64 {
        self.random.draw_u64()
    }

    pub(crate) fn has_sent_request(&self) -> bool {
        !self.sent_requests.is_empty() || !self.map_confirmations.is_empty()
    }

    /// Returns the connection for which this server has sent the request with `request_id`, if it has.
    pub(crate) fn find_requester(&self, request_id: u64) -> Option<ConnectionId> {
        self.sent_requests.get(&request_id).map(|request| request.connection)
    }
}

/// Returns whether `reply` is a result of `kind`, or an error that no retransmission should follow.
fn is_final_reply(kind: ReplyKind, reply: &[u8]) -> bool {
    let Ok(Some((reply, _))) = parse_reply(reply) else { return false };
    match (kind, reply.as_error()) {
        (_, Some(message)) if message.starts_with(b"MOVED") => false,
        (ReplyKind::Status, Some(message)) => {
            !["TRYAGAIN", "TIMEDOUT", "UNCERTAIN"].iter().any(|code| message.starts_with(code.as_bytes()))
        }
        (_, Some(_)) => true,
        (ReplyKind::Page, None) => {
            matches!(reply.as_array(), Some([Reply::Bulk(cursor), Reply::Array(_)]) if parse_integer(cursor)
                .is_some_and(|cursor| (0..i64::from(SLOT_COUNT) << CURSOR_SLOT_SHIFT).contains(&cursor)))
        }
        (ReplyKind::Count, None) => reply.as_integer().is_some_and(|count| count >= 0),
        (ReplyKind::Status, None) => reply.as_bytes() == Some(b"OK"),
    }
}

impl Server {
    /// Sends `frame` to the other members and targets of `partition`.
    fn send_frame_to_members(&self, host: &mut dyn Host, partition: PartitionId, frame: &[u8]) {
        let map = self.replicator.get_map();
        let Some(configuration) = map.find_configuration(partition) else { return };
        let mut stores: std::collections::BTreeSet<_> =
            configuration.iter_members().map(|member| member.store).collect();
        stores.extend(&configuration.targets);
        stores.remove(&self.replicator.get_member().store);
        for record in stores.iter().filter_map(|store| map.stores.get(store)) {
            host.send_frame(&record.info.peer_address, FrameLane::Control, frame);
        }
    }

    /// Asks the primary of `partition`, which may be this server, for its first page from `position` on. Passes the reply to the scan of `connection`.
    pub(crate) fn request_page(
        &mut self,
        host: &mut dyn Host,
        connection: ConnectionId,
        request_id: u64,
        (partition, position): (PartitionId, u64),
        command: &[u8],
    ) {
        if !self.is_map_primary(partition) {
            host.count_event("server_key_scan_forwarded");
        }
        let cluster = self.replicator.get_cluster();
        let reply_address = &self.settings.replication.info.peer_address;
        let message = Message::Page { cluster, request_id, reply_address, partition, position, command };
        let frame = encode_frame(FrameKind::KeyScan, &message);
        let (reply_kind, timeout_at, sent_at) =
            (ReplyKind::Page, self.now + self.settings.hold_timeout, self.now);
        let request = SentRequest {
            connection,
            partition,
            reply_kind,
            frame,
            is_retransmitted: false,
            timeout_at,
            started_at: sent_at,
            sent_at,
        };
        self.transmit_request(host, request_id, request);
    }

    /// Has the primary of `partition`, which may be this server, execute `operation`. Passes the reply to the task of `connection`.
    pub(crate) fn request_operation(
        &mut self,
        host: &mut dyn Host,
        connection: ConnectionId,
        partition: PartitionId,
        operation: PartitionOperation<'_>,
        timeout: Duration,
    ) {
        let (cluster, request_id) = (self.replicator.get_cluster(), self.forwarded_scans.draw_request_id());
        let reply_address = &self.settings.replication.info.peer_address;
        let message = Message::Operation { cluster, request_id, reply_address, partition, operation };
        let frame = encode_frame(FrameKind::KeyScan, &message);
        let reply_kind = match operation {
            PartitionOperation::Count | PartitionOperation::CheckWatches { .. } => ReplyKind::Count,
            PartitionOperation::Flush { .. } => ReplyKind::Status,
        };
        let (timeout_at, sent_at) = (self.now + timeout, self.now);
        let request = SentRequest {
            connection,
            partition,
            reply_kind,
            frame,
            is_retransmitted: false,
            timeout_at,
            started_at: sent_at,
            sent_at,
        };
        self.transmit_request(host, request_id, request);
    }

    fn transmit_request(&mut self, host: &mut dyn Host, request_id: u64, request: SentRequest) {
        let map = self.replicator.get_map();
        let address = map.stores[&map.partitions[request.partition].primary.store].info.peer_address.clone();
        let frame = request.frame.clone();
        self.forwarded_scans.sent_requests.insert(request_id, SentRequest { sent_at: self.now, ..request });
        self.deliver_frame(host, &address, &frame);
    }

    fn deliver_frame(&mut self, host: &mut dyn Host, address: &str, frame: &[u8]) {
        if address != self.settings.replication.info.peer_address {
            return host.send_frame(address, FrameLane::Bulk, frame);
        }
        let (_, body) = split_frame(frame).expect("this server has encoded the frame");
        self.handle_scan_frame(host, body);
    }

    /// Repeats or ends the requests that have no reply.
    pub(crate) fn retransmit_forwarded_scans(&mut self, host: &mut dyn Host) {
        // The reply timeout of a flush starts with each of its batches.
        let is_overdue = |request: &SentRequest| {
            let origin = Origin::new_ordered(request.connection);
            !matches!(request.reply_kind, ReplyKind::Status)
                && self.reply_timeouts.is_overdue(&self.clients, origin, request.started_at)
        };
        let is_due = |_: &u64, request: &mut SentRequest| {
            if is_overdue(request) {
                request.timeout_at = self.now;
            }
            self.now >= request.timeout_at || self.now - request.sent_at >= RETRANSMISSION_INTERVAL
        };
        let due_requests: Vec<_> = self.forwarded_scans.sent_requests.extract_if(.., is_due).collect();
        for (request_id, request) in due_requests {
            if self.now >= request.timeout_at {
                let reply =
                    format!("-TRYAGAIN partition {} has no primary that answers\r\n", request.partition);
                self.finish_forwarded_request(host, request_id, &request, reply.as_bytes());
            } else if self.clients.get_connection(request.connection).is_some() {
                self.transmit_request(host, request_id, SentRequest { is_retransmitted: true, ..request });
            }
        }
    }

    fn finish_forwarded_request(
        &mut self,
        host: &mut dyn Host,
        request_id: u64,
        request: &SentRequest,
        reply: &[u8],
    ) {
        // After a clock error, a partition's time can be ahead of all clocks, and stands still. Only a challenge then stops a late flush.
        if let Some(partition_time) = parse_expired_reply(reply)
            && !request.is_retransmitted
            && self.now < request.timeout_at
            && self.replicator.get_feature_version() >= FeatureVersion::V2
        {
            let expires_at = partition_time + self.settings.reply_timeout.as_millis() as u64;
            let (operation, timeout) =
                (PartitionOperation::Flush { expires_at }, request.timeout_at - self.now);
            return self.request_operation(host, request.connection, request.partition, operation, timeout);
        }
        // A library would repeat the whole pipeline.
        let risks_resend = self.clients.risks_resend(Origin::new_ordered(request.connection), self.now);
        let final_reply = reply
            .strip_prefix(b"-TRYAGAIN")
            .filter(|_| risks_resend)
            .map(|reason| [b"-TIMEDOUT", reason].concat());
        let reply = final_reply.as_deref().unwrap_or(reply);
        match request.reply_kind {
            ReplyKind::Page => self.handle_page_reply(host, request.connection, request_id, reply),
            ReplyKind::Count | ReplyKind::Status => {
                let origin =
                    Origin { destination: Destination::Task, ..Origin::new_ordered(request.connection) };
                self.send_reply(host, origin, Version::NONE, reply);
            }
        }
    }

    /// Records a request of another server, and returns the origin of its reply, unless the request must be dropped.
    fn admit_forwarded_request(
        &mut self,
        (cluster, partition): (Option<ClusterId>, PartitionId),
        request_id: u64,
        reply_address: &str,
    ) -> Option<Origin> {
        let reply_addresses = &mut self.forwarded_scans.reply_addresses;
        if cluster != self.replicator.get_cluster()
            || partition.to_index() >= self.replicator.get_map().partitions.len()
            || reply_addresses.len() >= MAX_SERVED_REQUEST_COUNT
            || reply_addresses.contains_key(&request_id)
        {
            return None;
        }
        reply_addresses.insert(request_id, reply_address.to_owned());
        Some(Origin { destination: Destination::Peer(request_id), ..Origin::new_ordered(PEER_CONNECTION_ID) })
    }

    pub(crate) fn handle_scan_frame(&mut self, host: &mut dyn Host, mut body: &[u8]) {
        match take_value(&mut body) {
            Ok(Message::Page { cluster, request_id, reply_address, partition, position, command }) => {
                let submit_scan = |commands: &[Command<'_>]| {
                    if let [scan] = commands
                        && scan.spec.name == "scan"
                        && let Ok(ScanOptions { cursor, .. }) = ScanOptions::parse_key_scan(scan.arguments)
                        && let Some(origin) =
                            self.admit_forwarded_request((cluster, partition), request_id, reply_address)
                    {
                        // A sender that is no member does not know the tokens of other servers.
                        let token_position = self
                            .scan_cursors
                            .find_position(cursor, true)
                            .filter(|_| is_cluster_cursor(cursor));
                        let operation = Operation::ScanKeys(position.max(token_position.unwrap_or(0)));
                        let submission = Submission::new(origin, operation, command, commands);
                        self.submit_operation(host, partition, submission);
                    }
                };
                visit_commands(command, submit_scan).ok();
            }
            Ok(Message::Operation { cluster, request_id, reply_address, partition, operation }) => {
                let Some(origin) =
                    self.admit_forwarded_request((cluster, partition), request_id, reply_address)
                else {
                    return;
                };
                let submission = match operation {
                    PartitionOperation::Count => Submission::new(origin, Operation::CountKeys, &[], &[]),
                    PartitionOperation::CheckWatches { user, session_id, age } => {
                        return self.submit_watch_check(host, origin, partition, (user, session_id, age));
                    }
                    PartitionOperation::Flush { expires_at } => Submission {
                        envelope: Some(Envelope {
                            client_id: request_id,
                            session_slot: 0,
                            sequence: 1,
                            expires_at,
                        }),
                        ..Submission::new(origin, Operation::Clear, &[], &[])
                    },
                };
                self.submit_operation(host, partition, submission);
            }
            Ok(Message::Reply { request_id, reply }) => {
                let sent_requests = &mut self.forwarded_scans.sent_requests;
                if sent_requests.get(&request_id).is_some_and(|sent| is_final_reply(sent.reply_kind, reply))
                    && let Some(request) = sent_requests.remove(&request_id)
                {
                    self.finish_forwarded_request(host, request_id, &request, reply);
                }
            }
            Ok(Message::Challenge { request_id, reply_address, partition, challenge, idle_duration }) => {
                let may_start = self.may_flush_start(request_id, idle_duration);
                let answer = Message::ChallengeAnswer { partition, challenge, may_start };
                self.deliver_frame(host, reply_address, &encode_frame(FrameKind::KeyScan, &answer));
            }
            Ok(Message::ChallengeAnswer { partition, challenge, may_start }) => {
                self.handle_challenge_answer((partition, None), challenge, may_start)
            }
            Ok(Message::Token { cluster, token, position, used_cursor }) => {
                if cluster == self.replicator.get_cluster() {
                    self.scan_cursors.release_cursor(used_cursor);
                    self.scan_cursors.import_token(token, position);
                }
            }
            Err(_) => host.count_event("server_invalid_frame"),
        }
    }

    /// Sends `challenge` to the server that has requested the flush `request_id`.
    pub(crate) fn challenge_flush(
        &mut self,
        host: &mut dyn Host,
        request_id: u64,
        partition: PartitionId,
        challenge: u64,
    ) {
        let slots = rushkv_types::get_slot_range(partition, self.replicator.get_map().get_partition_count());
        let address = self.forwarded_scans.reply_addresses[&request_id].clone();
        let reply_address = &self.settings.replication.info.peer_address;
        // The requesting server judges the writes that it knows, because it alone can exclude those of the same connection.
        let idle_duration = match address == *reply_address {
            true => Duration::MAX,
            false => self.now - self.superseded_writes.find_latest_arrival(partition, slots, Some(&address)),
        };
        let message = Message::Challenge { request_id, reply_address, partition, challenge, idle_duration };
        self.deliver_frame(host, &address, &encode_frame(FrameKind::KeyScan, &message));
    }

    /// Returns whether the flush `request_id` has no reply, and its client cannot have closed and then written to a primary that
    /// has executed no write that is unknown to this server for `idle_duration`.
    fn may_flush_start(&self, request_id: u64, idle_duration: Duration) -> bool {
        let Some(&SentRequest { connection: id, partition, .. }) =
            self.forwarded_scans.sent_requests.get(&request_id)
        else {
            return false;
        };
        let slots = rushkv_types::get_slot_range(partition, self.replicator.get_map().get_partition_count());
        let own_address = &self.settings.replication.info.peer_address;
        let arrival = self.superseded_writes.find_other_arrival(id, partition, slots, own_address);
        let idle_duration = idle_duration.min(self.now - arrival);
        self.clients.get_connection(id).is_some_and(|connection| connection.task.is_some())
            && !self.superseded_writes.is_forwarded_write_superseded(id, idle_duration, self.now)
    }

    /// Sends a new `token` to the servers that may execute the page at its `position`.
    pub(crate) fn announce_token(&self, host: &mut dyn Host, token: u64, position: u64, used_cursor: u64) {
        let partition = get_partition(get_slot(token), self.replicator.get_map().get_partition_count());
        let message = Message::Token { cluster: self.replicator.get_cluster(), token, position, used_cursor };
        self.send_frame_to_members(host, partition, &encode_frame(FrameKind::KeyScan, &message));
    }

    /// Answers the request with `request_id` that a server has forwarded.
    pub(crate) fn answer_forwarded_scan(&mut self, host: &mut dyn Host, request_id: u64, reply: &[u8]) {
        let address =
            self.forwarded_scans.reply_addresses.remove(&request_id).expect("a request is answered once");
        self.deliver_frame(
            host,
            &address,
            &encode_frame(FrameKind::KeyScan, &Message::Reply { request_id, reply }),
        );
    }
}
