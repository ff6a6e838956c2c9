//! The storage of superseded replicas.
//!
//! A log record precedes the one that replaces or truncates the replica, so a replay keeps the same data. The next
//! checkpoint then stores the remaining entries, and a catalog record that no later checkpoint changes.

use rushkv_types::storage::{ApplyPayloads, Engine, PartWriter, StorageResult, build_entry_key};
use rushkv_types::superseded::SupersededReplica;

use super::entries::EntryRange;

/// The empty file that keeps a store with superseded replicas from being emptied after the damage of a table.
pub const SUPERSEDED_MARKER: &str = "superseded";

/// A superseded replica that no checkpoint has stored yet.
#[derive(Clone)]
pub(crate) struct SupersededUpdate {
    pub replica: SupersededReplica,
    /// The entries that its engine keys lack.
    pub entries: EntryRange,
}

impl SupersededUpdate {
    /// Applies the entries to the replica's data, or stores them unchanged if it has no data.
    pub fn write_entries(
        &self,
        engine: &dyn Engine,
        apply_payloads: ApplyPayloads,
        writer: &mut PartWriter<'_>,
    ) -> StorageResult<()> {
        let (id, mut entries) = (self.replica.id, self.entries.iter_entries());
        if self.replica.log_start.is_some() {
            return entries.try_for_each(|(entry, payload)| {
                writer.push_operation(&[&build_entry_key(id, entry.version)], Some(payload))
            });
        }
        apply_payloads(engine, id, &entries.map(|(_, payload)| payload).collect::<Vec<_>>(), writer)
    }
}
