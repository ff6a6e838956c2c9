//! Pages of `SCAN` and `KEYS` that this server fetches from the primary of a partition that it has lost.
//!
//! The primary runs the page like the request of a client, so it is checked against the lease. It is a read, so lost and
//! duplicated frames need only retransmission.
//!
//! The same frames carry the tokens of [`crate::compat::scan_cursors`] that a client may bring to another server. A lost one restarts a slot.

use std::collections::BTreeMap;

use rushkv_commands::{Command, ScanOptions};
use rushkv_resp::{Reply, parse_integer, parse_reply};
use rushkv_types::driver::{ConnectionId, FrameLane, Host};
use rushkv_types::frame::{FrameKind, encode_frame, take_value};
use rushkv_types::{
    Address, ClusterId, Duration, Instant, PartitionId, Random, SLOT_COUNT, Version, get_partition,
};
use serde::{Deserialize, Serialize};

use crate::Server;
use crate::compat::scan_cursors::{get_slot, is_stateless};
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, visit_commands};
use crate::executor::tasks::CURSOR_SLOT_SHIFT;
use crate::frontend::clients::PEER_CONNECTION_ID;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);
/// The number of pages in progress for other servers, beyond which their requests are dropped.
const MAX_SERVED_PAGE_COUNT: usize = 1024;

/// The body of a [`FrameKind::KeyScan`] frame.
#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Request {
        cluster: Option<ClusterId>,
        request_id: u64,
        reply_address: &'a str,
        partition: PartitionId,
        position: u64,
        /// The `SCAN` command that carries the options.
        command: &'a [u8],
    },
    /// A RESP page or error.
    Reply { request_id: u64, reply: &'a [u8] },
    /// `token` stands for `position`, and is the result of the page at `used_cursor`. Earlier releases ignore it.
    Token { cluster: Option<ClusterId>, token: u64, position: u64, used_cursor: u64 },
}

struct RequestedPage {
    connection: ConnectionId,
    partition: PartitionId,
    frame: Vec<u8>,
    started_at: Instant,
    sent_at: Instant,
}

/// The pages in progress, by their random request ids.
pub(crate) struct ForwardedScans {
    requested_pages: BTreeMap<u64, RequestedPage>,
    /// The peer address that awaits each page of this server.
    reply_addresses: BTreeMap<u64, Address>,
    random: Random,
}

impl ForwardedScans {
    pub(crate) fn new(random: Random) -> Self {
        Self { requested_pages: BTreeMap::new(), reply_addresses: BTreeMap::new(), random }
    }

    pub(crate) fn has_requested_page(&self) -> bool {
        !self.requested_pages.is_empty()
    }
}

/// Returns whether `reply` is a page, or an error other than a redirect, which a retransmission follows.
fn is_final_reply(reply: &[u8]) -> bool {
    let Ok(Some((reply, _))) = parse_reply(reply) else { return false };
    match (reply.as_array(), reply.as_error()) {
        (Some([Reply::Bulk(cursor), Reply::Array(_)]), _) => parse_integer(cursor)
            .is_some_and(|cursor| (0..i64::from(SLOT_COUNT) << CURSOR_SLOT_SHIFT).contains(&cursor)),
        (_, error) => error.is_some_and(|message| !message.starts_with(b"MOVED")),
    }
}

impl Server {
    /// Asks the primary of `partition` for the page at `position`, and passes the reply to the task of `connection`.
    pub(crate) fn request_page(
        &mut self,
        host: &mut dyn Host,
        connection: ConnectionId,
        (partition, position): (PartitionId, u64),
        command: &[u8],
    ) {
        host.count_event("server_key_scan_forwarded");
        let (cluster, request_id) = (self.replicator.get_cluster(), self.forwarded_scans.random.draw_u64());
        let reply_address = &self.settings.replication.info.peer_address;
        let message = Message::Request { cluster, request_id, reply_address, partition, position, command };
        let frame = encode_frame(FrameKind::KeyScan, &message);
        let page = RequestedPage { connection, partition, frame, started_at: self.now, sent_at: self.now };
        self.transmit_request(host, request_id, page);
    }

    fn transmit_request(&mut self, host: &mut dyn Host, request_id: u64, page: RequestedPage) {
        let map = self.replicator.get_map();
        let primary = &map.stores[&map.partitions[page.partition].primary.store];
        host.send_frame(&primary.info.peer_address, FrameLane::Bulk, &page.frame);
        self.forwarded_scans.requested_pages.insert(request_id, RequestedPage { sent_at: self.now, ..page });
    }

    /// Repeats or ends the requests that have no reply.
    pub(crate) fn retransmit_page_requests(&mut self, host: &mut dyn Host) {
        let is_due = |_: &u64, page: &mut RequestedPage| self.now - page.sent_at >= RETRANSMISSION_INTERVAL;
        let due_pages: Vec<_> = self.forwarded_scans.requested_pages.extract_if(.., is_due).collect();
        for (request_id, page) in due_pages {
            let origin = Origin { destination: Destination::Task, ..Origin::new_ordered(page.connection) };
            if self.now - page.started_at >= self.settings.hold_timeout {
                self.refuse_request(host, origin, page.partition, "has a primary that does not answer");
            } else if self.is_map_primary(page.partition) {
                // The task repeats a page that was redirected.
                self.send_error(host, origin, "MOVED");
            } else if self.clients.get_connection(page.connection).is_some() {
                self.transmit_request(host, request_id, page);
            }
        }
    }

    pub(crate) fn handle_scan_frame(&mut self, host: &mut dyn Host, mut body: &[u8]) {
        match take_value(&mut body) {
            Ok(Message::Request { cluster, request_id, reply_address, partition, position, command }) => {
                let reply_addresses = &self.forwarded_scans.reply_addresses;
                if cluster != self.replicator.get_cluster()
                    || partition.to_index() >= self.replicator.get_map().partitions.len()
                    || reply_addresses.len() >= MAX_SERVED_PAGE_COUNT
                    || reply_addresses.contains_key(&request_id)
                {
                    return;
                }
                let origin = Origin {
                    destination: Destination::Peer(request_id),
                    ..Origin::new_ordered(PEER_CONNECTION_ID)
                };
                let submit_scan = |commands: &[Command<'_>]| {
                    if let [scan] = commands
                        && scan.spec.name == "scan"
                        && let Ok(ScanOptions { cursor, .. }) = ScanOptions::parse_key_scan(scan.arguments)
                    {
                        // A sender that is no member does not know the tokens of other servers.
                        let token_position =
                            self.scan_cursors.find_position(cursor, true).filter(|_| is_stateless(cursor));
                        let position = position.max(token_position.unwrap_or(0));
                        self.forwarded_scans.reply_addresses.insert(request_id, reply_address.to_owned());
                        let submission =
                            Submission::new(origin, Operation::ScanKeys(position), command, commands);
                        self.submit_operation(host, partition, submission);
                    }
                };
                visit_commands(command, submit_scan).ok();
            }
            Ok(Message::Reply { request_id, reply }) => {
                if is_final_reply(reply)
                    && let Some(page) = self.forwarded_scans.requested_pages.remove(&request_id)
                {
                    let origin =
                        Origin { destination: Destination::Task, ..Origin::new_ordered(page.connection) };
                    self.send_reply(host, origin, Version::NONE, reply);
                }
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

    /// Sends a new `token` to the servers that may execute the page at its `position`.
    pub(crate) fn announce_token(&self, host: &mut dyn Host, token: u64, position: u64, used_cursor: u64) {
        let partition = get_partition(get_slot(token), self.replicator.get_map().get_partition_count());
        let message = Message::Token { cluster: self.replicator.get_cluster(), token, position, used_cursor };
        self.send_frame_to_members(host, partition, &encode_frame(FrameKind::KeyScan, &message));
    }

    pub(crate) fn send_page(&mut self, host: &mut dyn Host, request_id: u64, reply: &[u8]) {
        let address =
            self.forwarded_scans.reply_addresses.remove(&request_id).expect("a page is answered once");
        host.send_frame(
            &address,
            FrameLane::Bulk,
            &encode_frame(FrameKind::KeyScan, &Message::Reply { request_id, reply }),
        );
    }
}
