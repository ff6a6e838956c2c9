//! The slots whose commands fail because an earlier command of their pipeline has failed.
//!
//! A command belongs to that pipeline unless the input has been empty since the failure, and the client has read the errors
//! when the command arrives. An error that `CLIENT REPLY` discards needs no reading. Offsets count the bytes of all replies of the connection.
//!
//! A client that sends a command and then reads a waiting error would look like one that reads it and then retries. So the output
//! pauses after the first byte of the error, until the client has read that byte. The input up to then precedes the error.

use std::collections::BTreeSet;

use rushkv_types::Slot;

/// An error counts as read once the client has read this many of its bytes. The output pauses before the last of them.
const ERROR_PREFIX_BYTES: u64 = 2;

#[derive(Default)]
pub struct FailedSlots {
    slots: BTreeSet<Slot>,
    /// The offset after [`ERROR_PREFIX_BYTES`] of the reply to the latest failed command.
    failure_offset: u64,
    /// The same for the latest error that the client must read. It includes the refusals behind a failure.
    error_offset: u64,
    /// Whether the client has read the reply at `failure_offset`. Later refusals then do not advance `error_offset`, because
    /// a client that always has a command in flight would never reach it.
    is_failure_read: bool,
    /// Whether all input has been executed, and no more has arrived since.
    pub is_input_drained: bool,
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
        self.is_input_drained = false;
    }

    /// Records that the reply to a failed command starts at `offset`.
    pub fn record_failure(&mut self, offset: u64) {
        let offset = offset + ERROR_PREFIX_BYTES;
        (self.failure_offset, self.error_offset, self.is_failure_read) = (offset, offset, false);
    }

    /// Returns the offset after the first byte of the latest error that the client must read.
    pub fn get_pause_offset(&self) -> Option<u64> {
        self.error_offset.checked_sub(1).filter(|_| !self.is_empty())
    }

    /// Records any other `reply`, which starts at `offset`.
    #[inline]
    pub fn record_reply(&mut self, offset: u64, reply: &[u8]) {
        if !self.is_empty() && !self.is_failure_read && reply.starts_with(b"-TIMEDOUT ") {
            self.error_offset = offset + ERROR_PREFIX_BYTES;
        }
    }

    /// Records that input has arrived after [`Self::is_input_drained`], from a client that has read up to `read_offset`.
    pub fn record_input(&mut self, read_offset: u64) {
        self.is_input_drained = false;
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
            failed_slots.record_input(read_offset);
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
        failed_slots.record_input(0);
        assert!(failed_slots.is_empty());
    }

    #[test]
    fn refusals_end_for_a_client_that_is_always_one_reply_behind() {
        assert_eq!(list_refusals([0, 10, 20, 30]), [true, true, false, false]);
    }
}
