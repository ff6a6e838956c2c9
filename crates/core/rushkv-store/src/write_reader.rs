//! Turns committed log entries into the writes that a consumer of the change feed may see.

use rushkv_commands::{Change, Keyspace, MutationBuffer, WRITE_SEPARATOR_KEY};
use rushkv_types::feed::FeedWrite;
use rushkv_types::standby::{ControlHistory, ControlRecord, UncopiedPeriod, decode_extended};
use rushkv_types::storage::{StorageResult, is_continued_payload};
use rushkv_types::{EntryId, Version, WallTime};

use crate::batch_index::visit_writes;
use crate::fragments::FragmentJoiner;
use crate::payload::{Mode, Payload, iter_entry_mutations};
use crate::store::CONTROL_KEY;

/// The mutations of a larger write get their own buffer, which is sized once and not copied.
const MAX_COPIED_BYTES: usize = 1 << 20;

/// Returns the number of writes in `entry` besides its last. See [`rushkv_commands::BatchVersions::Consecutive`].
pub fn count_write_separators(entry: &[u8]) -> usize {
    iter_entry_mutations(entry)
        .into_iter()
        .flatten()
        .filter(|mutation| mutation.key == WRITE_SEPARATOR_KEY)
        .count()
}

/// Collects the writes in consecutive entries, of which the first starts a write.
#[derive(Default)]
pub struct WriteReader {
    /// The writes that clear the partition or have a selected key, with only those keys.
    pub writes: Vec<FeedWrite>,
    /// The last entry that has ended or abandoned a write.
    pub last_entry: Option<EntryId>,
    /// The size of the entries so far.
    pub byte_count: usize,
    /// The time of the first entry that leaves the partition as an incomplete copy of another cluster's.
    pub seeding_time: Option<WallTime>,
    /// The entry that has completed that copy, unless a later one has started another.
    pub seeding_end: Option<Version>,
    /// Each [`ControlHistory::uncopied_period`].
    pub uncopied_periods: Vec<UncopiedPeriod>,
    separates_batches: bool,
    joiner: FragmentJoiner,
    mutations: MutationBuffer,
}

/// Returns the control record that `payload` stores.
fn find_control_record(payload: &Payload<'_>) -> StorageResult<Option<(ControlRecord, ControlHistory)>> {
    let mut record = None;
    // An activation has no other mutation.
    let max_count = if payload.state.mode == Mode::Active { 1 } else { usize::MAX };
    for mutation in payload.iter_mutations().take(max_count) {
        let mutation = mutation?;
        if mutation.key == CONTROL_KEY
            && let Change::PutHeader(header) = mutation.change
        {
            record = decode_extended(header.value);
        }
    }
    Ok(record)
}

impl WriteReader {
    /// Returns a reader that yields each write of a client's batch with its own version. Such a version can precede the end of
    /// the last entry that an engine has applied, so an archive must not use it.
    pub fn with_separate_writes() -> Self {
        Self { separates_batches: true, ..Self::default() }
    }

    /// Like [`Self::push_entry`], and returns whether to continue: not once a write has ended beyond `max_bytes`.
    pub fn push_bounded(
        &mut self,
        entry: EntryId,
        bytes: &[u8],
        max_bytes: usize,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> StorageResult<bool> {
        self.push_entry(entry, bytes, is_selected)?;
        Ok(self.byte_count < max_bytes || self.last_entry != Some(entry))
    }

    /// Takes the next entry. `is_selected` receives the names of user keys.
    pub fn push_entry(
        &mut self,
        entry: EntryId,
        bytes: &[u8],
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> StorageResult<()> {
        self.byte_count += bytes.len() + size_of::<Version>();
        if !is_continued_payload(bytes) {
            self.last_entry = Some(entry);
        }
        let Some(payload) = self.joiner.push_entry(bytes)? else { return Ok(()) };
        let payload = Payload::decode_payload(&payload)?;
        if let Some((record, history)) = find_control_record(&payload)? {
            self.uncopied_periods.extend(history.uncopied_period);
            if record.role.is_seeding() {
                (self.seeding_time, self.seeding_end) =
                    (self.seeding_time.or(Some(payload.state.time)), None);
            } else if self.seeding_time.is_some() {
                self.seeding_end.get_or_insert(entry.version);
            }
        }
        visit_writes(payload, |payload| {
            let (first_index, mut separator_count) = (self.writes.len(), 0);
            if payload.mutations.len() > MAX_COPIED_BYTES {
                self.mutations = MutationBuffer::with_capacity(payload.mutations.len());
            }
            for mutation in payload.iter_mutations() {
                let mutation = mutation?;
                if mutation.key.keyspace == Keyspace::User && is_selected(mutation.key.name) {
                    self.mutations.push_change(mutation.key, mutation.change);
                } else if self.separates_batches && mutation.key == WRITE_SEPARATOR_KEY {
                    self.finish_write(entry.version + separator_count, &payload);
                    // A standby has no entries for the versions of the active side.
                    separator_count += u64::from(payload.state.mode == Mode::Active);
                }
            }
            self.finish_write(entry.version + separator_count, &payload);
            self.writes[first_index..].iter_mut().for_each(|write| write.version -= separator_count);
            Ok(())
        })
    }

    fn finish_write(&mut self, version: Version, &Payload { state, clears_partition, .. }: &Payload<'_>) {
        if clears_partition || !self.mutations.is_empty() {
            let mutations = match self.mutations.as_bytes() {
                bytes if bytes.len() <= MAX_COPIED_BYTES => bytes.to_vec().into(),
                _ => self.mutations.take_bytes().into(),
            };
            self.writes.push(FeedWrite { version, time: state.time, clears_partition, mutations });
            self.mutations.clear();
        }
    }
}
