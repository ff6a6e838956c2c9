//! The slots whose commands fail because an earlier command of their pipeline has failed.
//!
//! The slots are released only when the proxy observes that the client has read the errors, and after that, that no input is left.
//! Every later command has then been sent after the errors were read. An error that `CLIENT REPLY` discards needs no reading.
//!
//! A retry that arrives before this observation is refused. So the last byte of the output waits for it, and a client that has all
//! its replies can retry at once. Offsets count the bytes of all replies of the connection.

use std::collections::BTreeSet;

use rushkv_types::Slot;

#[derive(Default)]
pub struct FailedSlots {
    slots: BTreeSet<Slot>,
    /// The offset after the first byte of the reply to the latest failed command.
    failure_offset: u64,
    /// The same for the latest error that the client must read. It includes the refusals behind a failure.
    error_offset: u64,
    /// Whether the client has read the reply at `failure_offset`. Later refusals then do not advance `error_offset`, because
    /// a client that always has a command in flight would never reach it.
    is_failure_read: bool,
}

impl FailedSlots {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.slots.contains(&slot)
    }

    pub fn add_slots(&mut self, slots: impl IntoIterator<Item = Slot>) {
        self.slots.extend(slots);
    }

    /// Records that the reply to a failed command starts at `offset`.
    pub fn record_failure(&mut self, offset: u64) {
        (self.failure_offset, self.error_offset, self.is_failure_read) = (offset + 1, offset + 1, false);
    }

    /// Returns the offset after the first byte of the latest error that the client must read.
    pub fn get_error_offset(&self) -> u64 {
        self.error_offset
    }

    /// Records any other `reply`, which starts at `offset`.
    #[inline]
    pub fn record_reply(&mut self, offset: u64, reply: &[u8]) {
        if !self.is_empty() && !self.is_failure_read && reply.starts_with(b"-TIMEDOUT ") {
            self.error_offset = offset + 1;
        }
    }

    /// Records that no input was left after the client had read up to `read_offset`.
    pub fn record_drained_input(&mut self, read_offset: u64) {
        self.is_failure_read |= read_offset >= self.failure_offset;
        if read_offset >= self.error_offset {
            self.slots.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether each command is refused. Their replies have 10 bytes, and follow a failure at offset 0.
    fn list_refusals<const COUNT: usize>(read_offsets: [u64; COUNT]) -> [bool; COUNT] {
        let (mut failed_slots, mut offset) = (FailedSlots::default(), 0);
        failed_slots.add_slots([1]);
        failed_slots.record_failure(0);
        read_offsets.map(|read_offset| {
            failed_slots.record_drained_input(read_offset);
            offset += 10;
            failed_slots.record_reply(offset, b"-TIMEDOUT ");
            failed_slots.contains_slot(1)
        })
    }

    #[test]
    fn refusals_last_until_the_client_has_read_all_errors() {
        assert_eq!(list_refusals([0, 0, 0, 20, 50]), [true, true, true, true, false]);
    }

    #[test]
    fn failure_without_a_reply_ends_with_the_next_input() {
        let mut failed_slots = FailedSlots::default();
        failed_slots.add_slots([1]);
        failed_slots.record_drained_input(0);
        assert!(failed_slots.is_empty());
    }

    #[test]
    fn refusals_end_for_a_client_that_is_always_one_reply_behind() {
        assert_eq!(list_refusals([0, 10, 20, 30]), [true, true, false, false]);
    }
}
