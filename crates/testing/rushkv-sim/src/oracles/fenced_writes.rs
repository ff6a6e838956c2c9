//! An uncertain write of a native client does not commit after a later operation of that client and slot has completed.

use std::collections::BTreeSet;

use rushkv_commands::{Change, Keyspace, build_session_name};
use rushkv_resp::native::Envelope;
use rushkv_store::iter_entry_mutations;

/// The reply that a fence records. No request of the simulated clients has it.
const FENCE_REPLY: &[u8] = b"*0\r\n";

/// The name of the session record and the sequence of each write that must not commit any more.
#[derive(Default)]
pub struct FencedWrites(BTreeSet<(Vec<u8>, u64)>);

impl FencedWrites {
    /// Records that an operation that was submitted after the failure of the write with `envelope` has completed.
    pub fn add_write(&mut self, envelope: Envelope) {
        self.0.insert((build_session_name(envelope).to_vec(), envelope.sequence));
    }

    /// Checks the `payload` of an entry at its first commit.
    pub(super) fn check_commit(&self, payload: &[u8]) -> Result<(), String> {
        if self.0.is_empty() {
            return Ok(());
        }
        for mutation in iter_entry_mutations(payload).into_iter().flatten() {
            if let (Keyspace::Hidden, Change::PutHeader(header)) = (mutation.key.keyspace, mutation.change)
                && let Some((sequence, reply)) = header.value.split_first_chunk()
                && let sequence = u64::from_le_bytes(*sequence)
                && reply != FENCE_REPLY
                && self.0.contains(&(mutation.key.name.to_vec(), sequence))
            {
                return Err(format!(
                    "committed the uncertain write {sequence} after a later operation of its client"
                ));
            }
        }
        Ok(())
    }
}
