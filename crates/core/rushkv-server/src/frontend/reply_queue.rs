//! The output of one connection, with in-order delivery of replies that become ready out of order.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rushkv_session::ReplyMode;
use rushkv_types::prefetch_value;
use smallvec::SmallVec;

/// An encoded reply. The replies of most writes need no allocation.
pub(crate) type ReplyBytes = SmallVec<[u8; 24]>;

/// Identifies a reserved position in a [`ReplyQueue`].
pub(crate) type ReplyIndex = u64;

/// The size up to which a reply that precedes its turn shares a ring buffer.
pub(crate) const MAX_SHARED_REPLY_BYTES: usize = 4 << 10;
/// A ring buffer cycles through its whole capacity. Above this size, one that is mostly empty evicts other data from the processor's cache.
const MAX_SPARSE_RING_BYTES: usize = 64 << 10;

/// A reply that is ready while an earlier reservation is not.
enum EarlyReply {
    /// The reply is empty, or has become a part of [`Reservation::trailing_bytes`].
    Empty,
    /// A range of all bytes that [`EarlyReplies`] has ever stored.
    Shared(Range<usize>),
    Separate(Box<[u8]>),
}

/// A ring buffer for small early replies, in the order of their completion. An allocation for each would miss the processor's cache.
#[derive(Default)]
struct EarlyReplies {
    bytes: VecDeque<u8>,
    /// The reservation and the size of each reply in `bytes`.
    lengths: VecDeque<(ReplyIndex, usize)>,
    removed_bytes: usize,
    separate_bytes: usize,
}

impl EarlyReplies {
    #[inline]
    fn store_reply(&mut self, index: ReplyIndex, reply: &[u8]) -> EarlyReply {
        if reply.is_empty() {
            return EarlyReply::Empty;
        }
        if reply.len() > MAX_SHARED_REPLY_BYTES {
            self.separate_bytes += reply.len();
            return EarlyReply::Separate(reply.into());
        }
        let start = self.removed_bytes + self.bytes.len();
        self.bytes.extend(reply);
        self.lengths.push_back((index, reply.len()));
        EarlyReply::Shared(start..start + reply.len())
    }

    #[inline]
    fn move_reply(&mut self, reply: EarlyReply, output: &mut Vec<u8>) {
        match reply {
            EarlyReply::Empty => {}
            EarlyReply::Shared(Range { start, end }) => {
                append_range(output, &self.bytes, start - self.removed_bytes..end - self.removed_bytes)
            }
            EarlyReply::Separate(bytes) => {
                self.separate_bytes -= bytes.len();
                output.extend_from_slice(&bytes);
            }
        }
    }

    /// Frees the leading replies whose reservations precede `first_index`.
    #[inline]
    fn remove_replies(&mut self, first_index: ReplyIndex) {
        let removed = std::iter::from_fn(|| self.lengths.pop_front_if(|(index, _)| *index < first_index));
        let byte_count: usize = removed.map(|(_, length)| length).sum();
        self.bytes.drain(..byte_count);
        self.removed_bytes += byte_count;
    }

    fn get_memory_bytes(&self) -> usize {
        self.bytes.capacity()
            + self.lengths.capacity() * size_of::<(ReplyIndex, usize)>()
            + self.separate_bytes
    }
}

#[inline]
fn append_range(output: &mut Vec<u8>, ring: &VecDeque<u8>, Range { start, end }: Range<usize>) {
    let (front, back) = ring.as_slices();
    if start < end.min(front.len()) {
        output.extend_from_slice(&front[start..end.min(front.len())]);
    }
    if end > front.len() {
        output.extend_from_slice(&back[start.saturating_sub(front.len())..end - front.len()]);
    }
}

/// Halves the capacity of `ring` if a backlog has left it mostly empty.
#[inline]
fn shrink_sparse_ring<T>(ring: &mut VecDeque<T>) {
    if ring.capacity() * size_of::<T>() > MAX_SPARSE_RING_BYTES && ring.len() < ring.capacity() / 8 {
        ring.shrink_to(ring.capacity() / 2);
    }
}

struct Reservation {
    reply: Option<EarlyReply>,
    /// The size of the reply of [`ReplyQueue::reserve_unconfirmed_reply`] until its confirmation. It precedes the trailing replies.
    unconfirmed_bytes: usize,
    /// The size of the ready replies between this reservation and the next one.
    trailing_bytes: usize,
}

struct SealedBuffer {
    bytes: Arc<Vec<u8>>,
    /// The length of `bytes`, or less if other connections share them.
    charged_bytes: usize,
}

/// Bytes that can be sent, followed by reserved positions and the replies that they delay.
#[derive(Default)]
pub(crate) struct ReplyQueue {
    /// Large replies that were moved in, and the output before each. They precede `sendable`.
    sealed: VecDeque<SealedBuffer>,
    sealed_bytes: usize,
    charged_sealed_bytes: usize,
    sendable: Vec<u8>,
    /// The length of the prefix of the first buffer that the driver has accepted.
    sent_bytes: usize,
    /// The number of bytes that the driver has ever accepted.
    sent_offset: u64,
    /// Whether the client has not acknowledged a reply with popped items. A close would hide whether it does.
    pub has_unacknowledged_pop: bool,
    reservations: VecDeque<Reservation>,
    first_index: ReplyIndex,
    /// `first_index` has advanced since the connection was last flushed.
    pub has_released_reservation: bool,
    /// The concatenated unconfirmed and trailing replies of all reservations.
    trailing: VecDeque<u8>,
    early_replies: EarlyReplies,
    /// The size of the replies of `reservations`.
    filled_bytes: usize,
    /// Applies to the replies that have an order.
    pub reply_mode: ReplyMode,
}

impl ReplyQueue {
    /// Returns what [`Self::reply_mode`] leaves of `reply`. `is_oldest` states that no unanswered request precedes it.
    #[inline]
    fn filter_reply<'a>(&mut self, reply: &'a [u8], is_oldest: bool) -> &'a [u8] {
        if self.admit_reply(is_oldest) { reply } else { &[] }
    }

    #[inline]
    fn admit_reply(&mut self, is_oldest: bool) -> bool {
        if is_oldest { self.reply_mode.admit_reply() } else { self.reply_mode != ReplyMode::Off }
    }

    /// Appends `reply` after all earlier replies and reservations.
    #[inline]
    pub(crate) fn push_reply(&mut self, reply: &[u8]) {
        let reply = self.filter_reply(reply, self.reservations.is_empty());
        match self.reservations.back_mut() {
            None => self.sendable.extend_from_slice(reply),
            Some(reservation) => {
                reservation.trailing_bytes += reply.len();
                self.trailing.extend(reply);
            }
        }
    }

    /// Reserves the next position for a reply that is not ready.
    #[inline]
    pub(crate) fn reserve_reply(&mut self) -> ReplyIndex {
        self.reservations.push_back(Reservation { reply: None, unconfirmed_bytes: 0, trailing_bytes: 0 });
        self.first_index + self.reservations.len() as u64 - 1
    }

    /// Reserves the next position, and stores `reply` there. [`Self::confirm_reservation`] sends it, and [`Self::fill_reservation`]
    /// replaces it. Most reads of a pipeline are confirmed before an earlier write commits, and this saves them a copy.
    #[inline]
    pub(crate) fn reserve_unconfirmed_reply(&mut self, reply: &[u8]) -> ReplyIndex {
        self.trailing.extend(reply);
        self.reservations.push_back(Reservation {
            reply: None,
            unconfirmed_bytes: reply.len(),
            trailing_bytes: 0,
        });
        self.first_index + self.reservations.len() as u64 - 1
    }

    #[inline]
    pub(crate) fn prefetch_reservation(&self, index: ReplyIndex) {
        prefetch_value(&self.reservations[(index - self.first_index) as usize]);
    }

    /// Like [`Self::fill_reservation`], with the reply that [`Self::reserve_unconfirmed_reply`] has stored at `index`.
    #[inline]
    pub(crate) fn confirm_reservation(&mut self, index: ReplyIndex) {
        if self.admit_reply(self.is_first_reservation(index)) {
            let reservation = &mut self.reservations[(index - self.first_index) as usize];
            reservation.trailing_bytes += std::mem::take(&mut reservation.unconfirmed_bytes);
        }
        self.complete_reservation(index, &[]);
    }

    /// Fills the reservation `index`, and releases the replies that waited only for it.
    pub(crate) fn fill_reservation(&mut self, index: ReplyIndex, reply: &[u8]) {
        let reply = self.filter_reply(reply, self.is_first_reservation(index));
        self.complete_reservation(index, reply);
    }

    #[inline]
    fn complete_reservation(&mut self, index: ReplyIndex, reply: &[u8]) {
        let reservation = &mut self.reservations[(index - self.first_index) as usize];
        assert!(reservation.reply.is_none(), "reply {index} was sent twice");
        if index != self.first_index {
            reservation.reply = Some(self.early_replies.store_reply(index, reply));
            self.filled_bytes += reply.len();
            return;
        }
        self.sendable.extend_from_slice(reply);
        reservation.reply = Some(EarlyReply::Empty);
        self.release_reservations();
    }

    /// Makes the leading reservations that have their replies sendable. Adjacent replies in `trailing` need one copy.
    fn release_reservations(&mut self) {
        let mut range = 0..0;
        self.has_released_reservation = true;
        while let Some(Reservation { reply: Some(reply), unconfirmed_bytes, trailing_bytes }) =
            self.reservations.pop_front_if(|first| first.reply.is_some())
        {
            self.first_index += 1;
            if unconfirmed_bytes > 0 || !matches!(reply, EarlyReply::Empty) {
                let start = range.end + unconfirmed_bytes;
                append_range(&mut self.sendable, &self.trailing, std::mem::replace(&mut range, start..start));
                let former_length = self.sendable.len();
                self.early_replies.move_reply(reply, &mut self.sendable);
                self.filled_bytes -= self.sendable.len() - former_length;
            }
            range.end += trailing_bytes;
        }
        append_range(&mut self.sendable, &self.trailing, range.clone());
        self.trailing.drain(..range.end);
        self.early_replies.remove_replies(self.first_index);
    }

    /// Returns the buffer for output that needs no ordering.
    #[inline]
    pub(crate) fn get_unordered_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.sendable
    }

    /// Appends `reply` to the output that needs no ordering, without copying it.
    pub(crate) fn adopt_reply(&mut self, reply: Vec<u8>) {
        self.append_sealed(SealedBuffer { charged_bytes: reply.len(), bytes: Arc::new(reply) });
    }

    /// Like [`Self::adopt_reply`], for a `reply` that many connections send. The caller limits its memory.
    pub(crate) fn share_reply(&mut self, reply: Arc<Vec<u8>>) {
        assert!(self.reservations.is_empty(), "a shared reply would pass a reservation");
        if self.reply_mode.admit_reply() {
            self.append_sealed(SealedBuffer { charged_bytes: 0, bytes: reply });
        }
    }

    /// Like [`Self::adopt_reply`], for `bytes` that other connections send too. This one is charged `charged_bytes`.
    pub(crate) fn share_bytes(&mut self, bytes: Arc<Vec<u8>>, charged_bytes: usize) {
        self.append_sealed(SealedBuffer { charged_bytes, bytes });
    }

    fn append_sealed(&mut self, reply: SealedBuffer) {
        let sendable = std::mem::take(&mut self.sendable);
        let earlier_output = SealedBuffer { charged_bytes: sendable.len(), bytes: Arc::new(sendable) };
        for buffer in [earlier_output, reply].into_iter().filter(|buffer| !buffer.bytes.is_empty()) {
            self.sealed_bytes += buffer.bytes.len();
            self.charged_sealed_bytes += buffer.charged_bytes;
            self.sealed.push_back(buffer);
        }
    }

    /// Returns the first of the bytes that can be sent now.
    #[inline]
    pub(crate) fn get_sendable(&self) -> &[u8] {
        &self.sealed.front().map_or(&self.sendable, |buffer| &buffer.bytes)[self.sent_bytes..]
    }

    /// Returns the number of bytes that can be sent now.
    #[inline]
    pub(crate) fn get_sendable_bytes(&self) -> usize {
        self.sealed_bytes + self.sendable.len() - self.sent_bytes
    }

    /// Drops the first `byte_count` bytes of [`Self::get_sendable`].
    pub(crate) fn consume_sendable(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count;
        self.sent_offset += byte_count as u64;
        if !self.sealed.is_empty() {
            if let Some(buffer) = self.sealed.pop_front_if(|buffer| buffer.bytes.len() == self.sent_bytes) {
                self.charged_sealed_bytes -= buffer.charged_bytes;
                self.sealed_bytes -= std::mem::take(&mut self.sent_bytes);
            }
            return;
        }
        // Compacting only after half of the buffer is sent keeps the copying linear in the output size.
        if self.sent_bytes * 2 >= self.sendable.len() {
            self.sendable.drain(..self.sent_bytes);
            self.sent_bytes = 0;
        }
    }

    /// Returns the number of bytes that the driver has ever accepted.
    pub(crate) fn get_sent_offset(&self) -> u64 {
        self.sent_offset
    }

    /// Returns an offset at or after the end of the reply `index`, unless that cannot be sent yet.
    pub(crate) fn find_end_offset(&self, index: ReplyIndex) -> Option<u64> {
        (index < self.first_index).then(|| self.sent_offset + self.get_sendable_bytes() as u64)
    }

    /// Frees the ordering state if it is empty and larger than `retained_bytes`, and otherwise a part of its unused capacity.
    pub(crate) fn shrink_reservations(&mut self, retained_bytes: usize) {
        if self.reservations.is_empty() && self.get_reservation_capacity() > retained_bytes {
            (self.reservations, self.trailing, self.early_replies) = Default::default();
        }
        shrink_sparse_ring(&mut self.reservations);
        shrink_sparse_ring(&mut self.trailing);
        shrink_sparse_ring(&mut self.early_replies.bytes);
    }

    #[inline]
    pub(crate) fn get_reservation_count(&self) -> usize {
        self.reservations.len()
    }

    /// Returns whether no other reservation precedes `index`.
    pub(crate) fn is_first_reservation(&self, index: ReplyIndex) -> bool {
        index == self.first_index
    }

    /// Returns the size of the replies that wait for an earlier reservation, or for [`Self::confirm_reservation`].
    #[inline]
    pub(crate) fn get_delayed_bytes(&self) -> usize {
        self.trailing.len() + self.filled_bytes
    }

    /// Returns the heap memory that the queue holds.
    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.charged_sealed_bytes + self.sendable.capacity() + self.get_reservation_capacity()
    }

    fn get_reservation_capacity(&self) -> usize {
        self.trailing.capacity()
            + self.early_replies.get_memory_bytes()
            + self.reservations.capacity() * size_of::<Reservation>()
    }
}

#[cfg(test)]
mod tests {
    use rushkv_types::Random;

    use super::*;

    #[test]
    fn reply_mode_discards_unconfirmed_replies() {
        for (reply_mode, expected) in [(ReplyMode::On, "ab"), (ReplyMode::Skip, "b"), (ReplyMode::Off, "")] {
            let mut queue = ReplyQueue { reply_mode, ..ReplyQueue::default() };
            let indexes = [b"a", b"b"].map(|reply| queue.reserve_unconfirmed_reply(reply));
            assert_eq!(queue.get_sendable_bytes(), 0);
            indexes.into_iter().rev().for_each(|index| queue.confirm_reservation(index));
            assert_eq!((queue.get_sendable(), queue.get_delayed_bytes()), (expected.as_bytes(), 0));
        }
    }

    #[test]
    fn replies_leave_in_request_order_for_any_completion_order() {
        for seed in 0..200 {
            let mut random = Random::new(seed);
            let mut queue = ReplyQueue::default();
            let (mut expected, mut sent, mut reserved) = (Vec::new(), Vec::new(), Vec::new());
            for request_index in 0..300_u32 {
                let max_length =
                    if random.draw_chance(1, 20) { 2 * MAX_SHARED_REPLY_BYTES as u64 } else { 60 };
                let reply = vec![request_index as u8; random.draw_between(1, max_length) as usize];
                expected.extend_from_slice(&reply);
                match random.draw_chance(1, 3) {
                    true => reserved.push(match random.draw_below(3) {
                        0 => (queue.reserve_reply(), Some(reply)),
                        1 => (queue.reserve_unconfirmed_reply(b"replaced"), Some(reply)),
                        _ => (queue.reserve_unconfirmed_reply(&reply), None),
                    }),
                    false if reserved.is_empty() && random.draw_chance(1, 4) => queue.adopt_reply(reply),
                    false if reserved.is_empty() && random.draw_chance(1, 4) => {
                        queue.share_reply(Arc::new(reply))
                    }
                    false => queue.push_reply(&reply),
                }
                while !reserved.is_empty() && (request_index == 299 || random.draw_chance(1, 4)) {
                    let (index, reply) =
                        reserved.swap_remove(random.draw_below(reserved.len() as u64) as usize);
                    match reply {
                        Some(reply) => queue.fill_reservation(index, &reply),
                        None => queue.confirm_reservation(index),
                    }
                    queue.shrink_reservations(0);
                }
                let byte_count = random.draw_below(queue.get_sendable().len() as u64 + 1) as usize;
                sent.extend_from_slice(&queue.get_sendable()[..byte_count]);
                queue.consume_sendable(byte_count);
            }
            while queue.get_sendable_bytes() > 0 {
                sent.extend_from_slice(queue.get_sendable());
                queue.consume_sendable(queue.get_sendable().len());
            }
            assert_eq!(sent, expected, "seed {seed}");
            assert_eq!((queue.get_reservation_count(), queue.get_delayed_bytes()), (0, 0));
            assert_eq!((queue.early_replies.bytes.len(), queue.early_replies.separate_bytes), (0, 0));
        }
    }
}
