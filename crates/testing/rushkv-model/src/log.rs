//! The log of a replica, together with the data that precedes it.

use crate::state::{Epoch, MAX_CHANGE_COUNT, MAX_WRITE_COUNT, Version};

/// The initial entry, the writes, and the first entry of each new primary.
const MAX_ENTRY_COUNT: usize = 1 + MAX_WRITE_COUNT + MAX_CHANGE_COUNT;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub(crate) struct Log {
    /// The epoch of each entry. The epoch and the version identify its payload.
    epochs: [Epoch; MAX_ENTRY_COUNT],
    pub last_version: Version,
    /// On a log replica, the version that its log follows. Otherwise 0.
    pub start_version: Version,
    /// One bit for each entry whose effect the replica lacks. Only the invariants read it.
    missing_bits: u8,
    /// One bit for each entry that changes the answer to a confirmed read. It stays 0 without a confirmer.
    write_bits: u8,
}

/// Returns the bits of the entries up to `version`.
fn get_prefix_bits(version: Version) -> u8 {
    ((1_u16 << version) - 1) as u8
}

impl Log {
    pub fn is_log_replica(&self) -> bool {
        self.start_version > 0
    }

    pub fn get_epoch(&self, version: Version) -> Epoch {
        self.epochs[usize::from(version) - 1]
    }

    /// Returns the id by which a recovery ranks logs.
    pub fn get_last_entry(&self) -> (Epoch, Version) {
        (if self.last_version == 0 { 0 } else { self.get_epoch(self.last_version) }, self.last_version)
    }

    /// Returns whether this log has the entry of `primary_log` at `version`. Like a follower, it compares only that id.
    pub fn contains_entry(&self, primary_log: &Self, version: Version) -> bool {
        version <= self.start_version
            || (version <= self.last_version && self.get_epoch(version) == primary_log.get_epoch(version))
    }

    /// Returns whether this log starts with all entry ids of `other`.
    pub fn starts_with(&self, other: &Self) -> bool {
        self.epochs.starts_with(&other.epochs[..other.last_version.into()])
    }

    /// Returns whether the replica has the effect of every entry after `version`.
    pub fn has_payloads_after(&self, version: Version) -> bool {
        self.missing_bits & !get_prefix_bits(version) == 0
    }

    pub fn is_write(&self, version: Version) -> bool {
        self.write_bits & 1 << (version - 1) != 0
    }

    /// Returns the number of entries up to `version` that change the answer to a confirmed read.
    pub fn count_writes(&self, version: Version) -> u32 {
        (self.write_bits & get_prefix_bits(version)).count_ones()
    }

    pub fn append_entry(&mut self, epoch: Epoch, is_write: bool) {
        self.write_bits |= u8::from(is_write) << self.last_version;
        self.epochs[usize::from(self.last_version)] = epoch;
        self.last_version += 1;
    }

    /// Appends the entry of `source` at `version`. If `source` lacks its payload, so does this log.
    pub fn append_entry_of(&mut self, source: &Self, version: Version) {
        self.append_entry(source.get_epoch(version), source.is_write(version));
        self.missing_bits |= source.missing_bits & 1 << (version - 1);
    }

    /// Returns the entries up to `version`, which is not before the start of the log.
    pub fn copy_prefix(mut self, version: Version) -> Self {
        self.epochs[version.into()..].fill(0);
        self.missing_bits &= get_prefix_bits(version);
        self.write_bits &= get_prefix_bits(version);
        Self { last_version: version, ..self }
    }

    /// Returns only the ids of the entries up to `version`.
    pub fn copy_ids(self, version: Version) -> Self {
        Self { start_version: 0, missing_bits: 0, ..self.copy_prefix(version) }
    }

    /// Returns a full replica with the data of this one up to `version`.
    pub fn create_snapshot(self, version: Version) -> Self {
        Self { start_version: 0, ..self.copy_prefix(version) }
    }

    /// Returns a log replica whose log follows the entry at `version`.
    pub fn create_log_replica(self, version: Version) -> Self {
        Self { start_version: version, missing_bits: get_prefix_bits(version), ..self.copy_prefix(version) }
    }

    /// Turns this log replica into a full one, and keeps the entries after `snapshot`.
    pub fn attach_snapshot(&mut self, snapshot: &Self) {
        let length = usize::from(snapshot.last_version);
        self.epochs[..length].copy_from_slice(&snapshot.epochs[..length]);
        self.missing_bits =
            self.missing_bits & !get_prefix_bits(snapshot.last_version) | snapshot.missing_bits;
        self.start_version = 0;
    }
}
