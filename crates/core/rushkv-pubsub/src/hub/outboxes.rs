//! The unsent output of each subscriber, and its bounds. The receivers of a message share its encoding.

use std::collections::VecDeque;
use std::sync::Arc;

use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::driver::ConnectionId;

use super::SubscriberId;
use crate::{MAX_BACKLOG_BYTES, SHARED_PAYLOAD_BYTES};

/// The first byte of a push in RESP3. RESP2 has an array instead.
const PUSH_MARKER: u8 = b'>';
const ITEM_OVERHEAD_BYTES: usize = 96;
const REFERENCE_BYTES: usize = size_of::<Arc<Item>>();
/// An empty outbox keeps room for this many items.
const RETAINED_ITEM_COUNT: usize = 64;

/// The output buffer of a connection.
pub trait OutputSink {
    /// Appends a copy of `bytes`.
    fn copy_bytes(&mut self, bytes: &[u8]);

    /// Appends `bytes`, which other connections send too. This one counts `charged_bytes` toward its memory.
    fn share_bytes(&mut self, bytes: Arc<Vec<u8>>, charged_bytes: usize);
}

/// A push or a reply.
pub(super) struct Item {
    head: Vec<u8>,
    /// The rest of a large message, and the part of its size that each receiver is charged.
    tail: Option<(Arc<Vec<u8>>, usize)>,
}

impl Item {
    pub(super) fn from_reply(head: Vec<u8>) -> Self {
        Self { head, tail: None }
    }

    pub(super) fn from_error(message: &str) -> Self {
        let mut reply = Vec::new();
        ReplyWriter::new(&mut reply, Protocol::Resp2).write_error(message);
        Self::from_reply(reply)
    }

    /// Returns a push of `element_count` elements, which `write_elements` writes.
    pub(super) fn from_elements(
        element_count: u8,
        capacity: usize,
        protocol: Protocol,
        write_elements: impl FnOnce(&mut ReplyWriter<'_>),
    ) -> Self {
        let mut head = Vec::with_capacity(capacity);
        head.extend_from_slice(&[PUSH_MARKER, b'0' + element_count, b'\r', b'\n']);
        write_elements(&mut ReplyWriter::new(&mut head, protocol));
        Self::from_reply(head)
    }

    /// Returns a push of `names` and `payload` for `receiver_count` subscribers. The pushes of one large payload share `tail`.
    pub(super) fn from_message(
        names: &[&[u8]],
        payload: &[u8],
        receiver_count: usize,
        tail: &mut Option<Arc<Vec<u8>>>,
    ) -> Self {
        let (copied_payload, shared_payload) =
            (Some(&payload).filter(|_| payload.len() < SHARED_PAYLOAD_BYTES), payload);
        let elements = || names.iter().chain(copied_payload);
        let capacity = elements().map(|element| element.len() + 12).sum();
        let mut item = Self::from_elements(names.len() as u8 + 1, capacity, Protocol::Resp2, |writer| {
            elements().for_each(|element| writer.write_bulk(element))
        });
        if copied_payload.is_none() {
            let tail = tail.get_or_insert_with(|| {
                let mut bytes = Vec::with_capacity(shared_payload.len() + 16);
                ReplyWriter::new(&mut bytes, Protocol::Resp2).write_bulk(shared_payload);
                Arc::new(bytes)
            });
            item.tail = Some((tail.clone(), tail.len() / receiver_count));
        }
        item
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.head.len() + self.tail.as_ref().map_or(0, |(bytes, _)| bytes.len())
    }

    fn write_to(&self, protocol: Protocol, sink: &mut impl OutputSink) {
        match &self.head[..] {
            [PUSH_MARKER, rest @ ..] if protocol == Protocol::Resp2 => {
                sink.copy_bytes(b"*");
                sink.copy_bytes(rest);
            }
            head => sink.copy_bytes(head),
        }
        if let Some((bytes, charged_bytes)) = &self.tail {
            sink.share_bytes(bytes.clone(), *charged_bytes);
        }
    }
}

#[derive(Default)]
struct Outbox {
    /// `None` once the subscriber has been removed or evicted.
    connection: Option<ConnectionId>,
    items: VecDeque<Arc<Item>>,
    byte_count: usize,
    /// The number of items that have been taken.
    taken_count: u64,
    /// The positions of the replies that may not be sent yet. They also delay the later items.
    held_positions: VecDeque<u64>,
    /// The position after the last reply.
    replies_end: u64,
    /// Whether the endpoint has been told to take the output, and has not taken all.
    is_announced: bool,
    /// Whether the last item is a refusal, after which the subscriber is evicted.
    is_refused: bool,
}

impl Outbox {
    fn has_sendable_item(&self) -> bool {
        !self.items.is_empty() && self.held_positions.front() != Some(&self.taken_count)
    }
}

/// The outboxes of a hub, indexed by [`SubscriberId`].
pub(super) struct Outboxes {
    outboxes: Vec<Outbox>,
    /// The size of the distinct items and of the references to them.
    pub memory_bytes: usize,
    max_memory_bytes: usize,
    /// The connections that have new output.
    pub ready: VecDeque<ConnectionId>,
    /// The connections that must be closed.
    pub evicted: Vec<ConnectionId>,
}

impl Outboxes {
    pub(super) fn new(max_memory_bytes: usize) -> Self {
        Self {
            outboxes: Vec::new(),
            memory_bytes: 0,
            max_memory_bytes,
            ready: VecDeque::new(),
            evicted: Vec::new(),
        }
    }

    pub(super) fn open_outbox(&mut self, id: SubscriberId, connection: ConnectionId) {
        self.outboxes.resize_with(self.outboxes.len().max(id.0 + 1), Outbox::default);
        self.outboxes[id.0].connection = Some(connection);
    }

    /// Discards the output of `id`, now and later.
    pub(super) fn close_outbox(&mut self, id: SubscriberId) {
        for item in std::mem::take(&mut self.outboxes[id.0]).items {
            self.memory_bytes -= compute_freed_bytes(&item);
        }
    }

    pub(super) fn evict_subscriber(&mut self, id: SubscriberId) {
        self.evicted.extend(self.outboxes[id.0].connection);
        self.close_outbox(id);
    }

    /// Evicts `id`. If it awaits a confirmation, it first gets `error` instead, and nothing that follows that.
    pub(super) fn refuse_subscriber(&mut self, id: SubscriberId, error: &str) {
        let outbox = &mut self.outboxes[id.0];
        match std::mem::take(&mut outbox.held_positions).front() {
            None if outbox.is_refused => {}
            None => self.evict_subscriber(id),
            Some(position) => {
                for item in outbox.items.split_off((position - outbox.taken_count) as usize) {
                    outbox.byte_count -= item.get_byte_count();
                    self.memory_bytes -= compute_freed_bytes(&item);
                }
                self.push_reply(id, Item::from_error(error), false);
                let outbox = &mut self.outboxes[id.0];
                outbox.is_refused = outbox.connection.is_some();
            }
        }
    }

    /// Appends `item` for each of `receivers`, and evicts those that exceed a bound.
    pub(super) fn push_item(&mut self, item: Item, receivers: impl IntoIterator<Item = SubscriberId>) {
        let (byte_count, item) = (item.get_byte_count(), Arc::new(item));
        self.memory_bytes += byte_count + ITEM_OVERHEAD_BYTES + REFERENCE_BYTES;
        for id in receivers {
            let outbox = &mut self.outboxes[id.0];
            let Some(connection) = outbox.connection.filter(|_| !outbox.is_refused) else { continue };
            outbox.items.push_back(item.clone());
            outbox.byte_count += byte_count;
            self.memory_bytes += REFERENCE_BYTES;
            if outbox.byte_count > MAX_BACKLOG_BYTES {
                self.evict_subscriber(id);
            } else if !outbox.is_announced && outbox.has_sendable_item() {
                outbox.is_announced = true;
                self.ready.push_back(connection);
            }
        }
        self.memory_bytes -= compute_freed_bytes(&item);
        drop(item);
        if self.memory_bytes > self.max_memory_bytes {
            self.evict_slowest_subscribers();
        }
    }

    pub(super) fn set_memory_limit(&mut self, max_memory_bytes: usize) {
        self.max_memory_bytes = max_memory_bytes;
        if self.memory_bytes > max_memory_bytes {
            self.evict_slowest_subscribers();
        }
    }

    /// Evicts the subscribers with the largest backlogs until a quarter of the memory is free.
    #[cold]
    fn evict_slowest_subscribers(&mut self) {
        let mut indexes: Vec<_> = (0..self.outboxes.len()).collect();
        indexes.sort_by_key(|&index| self.outboxes[index].byte_count);
        while let Some(index) = indexes.pop().filter(|_| self.memory_bytes > self.max_memory_bytes / 4 * 3) {
            self.evict_subscriber(SubscriberId(index));
        }
    }

    /// Appends the reply to a command. If `is_held`, it waits for [`Self::release_reply`].
    pub(super) fn push_reply(&mut self, id: SubscriberId, reply: Item, is_held: bool) {
        let outbox = &mut self.outboxes[id.0];
        if outbox.connection.is_some() && !outbox.is_refused {
            let position = outbox.taken_count + outbox.items.len() as u64;
            outbox.replies_end = position + 1;
            outbox.held_positions.extend(is_held.then_some(position));
            self.push_item(reply, [id]);
        }
    }

    /// Lets the oldest held reply be sent.
    pub(super) fn release_reply(&mut self, id: SubscriberId) {
        let outbox = &mut self.outboxes[id.0];
        if outbox.held_positions.pop_front().is_some() && !std::mem::replace(&mut outbox.is_announced, true) {
            self.ready.extend(outbox.connection);
        }
    }

    pub(super) fn has_unsent_reply(&self, id: SubscriberId) -> bool {
        self.outboxes[id.0].taken_count < self.outboxes[id.0].replies_end
    }

    /// See [`super::Hub::take_output`].
    pub(super) fn take_output(
        &mut self,
        id: SubscriberId,
        protocol: Protocol,
        max_bytes: usize,
        sink: &mut impl OutputSink,
    ) -> bool {
        let outbox = &mut self.outboxes[id.0];
        let initial_bytes = outbox.byte_count;
        while initial_bytes - outbox.byte_count < max_bytes && outbox.has_sendable_item() {
            let item = outbox.items.pop_front().expect("an item is sendable");
            item.write_to(protocol, sink);
            outbox.taken_count += 1;
            outbox.byte_count -= item.get_byte_count();
            self.memory_bytes -= compute_freed_bytes(&item);
        }
        if outbox.items.is_empty() {
            outbox.items.shrink_to(RETAINED_ITEM_COUNT);
        }
        let has_more = outbox.has_sendable_item();
        outbox.is_announced = has_more;
        if outbox.is_refused && !has_more {
            self.evict_subscriber(id);
        }
        has_more
    }
}

/// Returns the memory that is freed when the reference `item` is dropped.
fn compute_freed_bytes(item: &Arc<Item>) -> usize {
    REFERENCE_BYTES
        + if Arc::strong_count(item) == 1 { item.get_byte_count() + ITEM_OVERHEAD_BYTES } else { 0 }
}
