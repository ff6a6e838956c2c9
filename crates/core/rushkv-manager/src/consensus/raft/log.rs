//! The in-memory Raft log, the state that is built from it, and their stored forms.

use std::sync::Arc;

use rushkv_types::WallTime;
use rushkv_types::frame::append_value;
use serde::{Deserialize, Serialize};

use crate::state::{ClusterState, Command, Effects, LeavingManager, ManagerChange, ManagerId, Members};

/// Identifies a Raft entry. The derived order, term first, ranks logs by their last entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPoint {
    pub term: u64,
    pub index: u64,
}

/// The term, the vote in that term, and the commit index.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    /// The candidate that received the vote, or 0.
    pub vote: ManagerId,
    pub commit_index: u64,
}

/// A Raft entry, on the wire and on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub point: LogPoint,
    pub is_membership_change: bool,
    /// The encoded command and the time of its proposal. It is empty in the first entry of a term.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

impl Entry {
    /// Creates the entry at `point`.
    pub fn new(point: LogPoint, command: Option<(WallTime, &Command)>) -> Self {
        let mut payload = Vec::new();
        command.inspect(|command| append_value(&mut payload, command));
        Self {
            point,
            is_membership_change: matches!(command, Some((_, Command::ChangeManagers(_)))),
            payload,
        }
    }

    fn decode_command(&self) -> Result<Option<(WallTime, Command)>, String> {
        let command = (!self.payload.is_empty()).then(|| postcard::from_bytes(&self.payload)).transpose();
        command.map_err(|error| format!("Raft entry {} is invalid: {error}", self.point.index))
    }
}

/// Everything that a manager keeps durably.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub id: ManagerId,
    pub hard_state: HardState,
    /// Recovery lost synced records, and the log has not caught up with the other managers since.
    pub is_damaged: bool,
    /// The last entry that `state` includes.
    pub applied: LogPoint,
    pub state: Arc<ClusterState>,
    /// The entries after `applied`.
    pub entries: Vec<Entry>,
}

impl Image {
    /// Returns an image that consists of `state` at `applied`.
    pub fn from_state(id: ManagerId, applied: LogPoint, state: ClusterState) -> Self {
        let hard_state = HardState { term: applied.term, vote: 0, commit_index: applied.index };
        Self { id, hard_state, applied, state: Arc::new(state), ..Self::default() }
    }
}

/// One record of the manager's files.
#[derive(Serialize, Deserialize)]
pub enum Record {
    /// Replaces everything.
    Image(Image),
    /// Sets the hard state, and replaces the log from the first index of `entries`.
    Append { hard_state: HardState, entries: Vec<Entry> },
}

/// One manager's log and state.
pub struct RaftLog {
    /// The stored form, without its entries. Jobs share the state; the next command copies it if one is still running.
    image: Image,
    /// The entry that precedes `entries`.
    compacted: LogPoint,
    entries: Vec<Entry>,
    /// The members after the last entry, whether or not it is committed.
    members: Members,
    /// The one of `members` whose removal is announced.
    leaving_member: Option<ManagerId>,
    /// The lowest index that has changed since the last record. After the last entry, it stands for the hard state.
    unrecorded_index: Option<u64>,
    needs_image_record: bool,
}

impl RaftLog {
    /// Loads `image`.
    pub fn new(mut image: Image) -> Self {
        let mut log = Self {
            compacted: image.applied,
            entries: std::mem::take(&mut image.entries),
            image,
            members: Members::new(),
            leaving_member: None,
            unrecorded_index: None,
            needs_image_record: false,
        };
        log.update_members();
        log
    }

    /// Returns this manager's id.
    pub fn get_id(&self) -> ManagerId {
        self.image.id
    }

    /// Returns the term, the vote and the commit index.
    pub fn get_hard_state(&self) -> HardState {
        self.image.hard_state
    }

    /// Returns the state as of the last applied entry.
    pub fn get_state(&self) -> &Arc<ClusterState> {
        &self.image.state
    }

    /// Returns the last applied entry.
    pub fn get_applied(&self) -> LogPoint {
        self.image.applied
    }

    /// Returns the members that count for elections and commits.
    pub fn get_members(&self) -> &Members {
        &self.members
    }

    /// Returns the member whose removal is announced, whether or not that is committed.
    pub fn get_leaving_member(&self) -> Option<ManagerId> {
        self.leaving_member
    }

    /// Returns the last entry.
    pub fn get_last(&self) -> LogPoint {
        self.entries.last().map_or(self.compacted, |entry| entry.point)
    }

    /// Returns the entry that precedes the first retained one.
    pub fn get_compacted(&self) -> LogPoint {
        self.compacted
    }

    /// Returns the entry at `index`, unless it is compacted or after the last one.
    pub fn find_point(&self, index: u64) -> Option<LogPoint> {
        match index.checked_sub(self.compacted.index)? {
            0 => Some(self.compacted),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.point),
        }
    }

    /// Returns whether the log may lack entries that this manager has acknowledged.
    pub fn is_damaged(&self) -> bool {
        self.image.is_damaged
    }

    /// Returns whether a membership change is not applied yet.
    pub fn has_pending_membership_change(&self) -> bool {
        self.get_entries_after(self.image.applied.index).iter().any(|entry| entry.is_membership_change)
    }

    /// Copies the entries after `index`, up to the first one with which they exceed `max_bytes`.
    pub fn copy_entries(&self, index: u64, max_bytes: usize) -> Vec<Entry> {
        let mut byte_count = 0;
        let fits = |entry: &&Entry| {
            let previous_count = byte_count;
            byte_count += entry.payload.len();
            previous_count <= max_bytes
        };
        self.get_entries_after(index).iter().take_while(fits).cloned().collect()
    }

    /// Returns the durable form of this log.
    pub fn build_image(&self) -> Image {
        Image { entries: self.get_entries_after(self.image.applied.index).to_vec(), ..self.image.clone() }
    }

    /// Returns the record that makes all changes since the previous one durable.
    pub fn take_record(&mut self) -> Option<Record> {
        let unrecorded_index = self.unrecorded_index.take();
        if std::mem::take(&mut self.needs_image_record) {
            return Some(Record::Image(self.build_image()));
        }
        let entries = self.get_entries_after(unrecorded_index? - 1).to_vec();
        Some(Record::Append { hard_state: self.image.hard_state, entries })
    }

    /// Applies the committed entries, and retains between `retained_count` and twice as many applied ones. The caller
    /// has taken the record first. An error is fatal.
    pub fn apply_entries(&mut self, retained_count: usize, effects: &mut Effects) -> Result<(), String> {
        let range = self.count_entries(self.image.applied.index)
            ..self.count_entries(self.image.hard_state.commit_index);
        let applied_count = range.end;
        for entry in &self.entries[range] {
            self.image.applied = entry.point;
            if let Some((time, command)) = entry.decode_command()? {
                Arc::make_mut(&mut self.image.state).apply_command(time, command, effects);
            }
        }
        if applied_count > 2 * retained_count {
            let last = self.entries.drain(..applied_count - retained_count).next_back();
            self.compacted = last.map_or(self.compacted, |entry| entry.point);
        }
        Ok(())
    }

    /// Records that the log has caught up after its damage.
    pub fn clear_damage(&mut self) {
        self.needs_image_record |= std::mem::take(&mut self.image.is_damaged);
    }

    /// Makes the next record a whole image.
    pub fn request_image_record(&mut self) {
        self.needs_image_record = true;
    }

    pub(super) fn set_vote(&mut self, term: u64, vote: ManagerId) {
        assert!(term >= self.image.hard_state.term, "the term decreases to {term}");
        (self.image.hard_state.term, self.image.hard_state.vote) = (term, vote);
        self.mark_unrecorded(self.get_last().index + 1);
    }

    /// Advances the commit index. It is recorded with the next change, because nothing depends on its durability.
    pub(super) fn commit_entries(&mut self, index: u64) {
        assert!(index <= self.get_last().index, "commit index {index} is after the last entry");
        self.image.hard_state.commit_index = index.max(self.image.hard_state.commit_index);
    }

    /// Appends `entry`, after dropping the entries at and after its index.
    pub(super) fn put_entry(&mut self, entry: Entry) {
        let index = entry.point.index;
        assert!(index > self.image.hard_state.commit_index, "entry {index} replaces a committed entry");
        let changes_members = entry.is_membership_change || index <= self.get_last().index;
        self.entries.truncate(self.count_entries(index - 1));
        self.entries.push(entry);
        self.mark_unrecorded(index);
        if changes_members {
            self.update_members();
        }
    }

    /// Replaces the state and the log.
    pub(super) fn install_snapshot(&mut self, point: LogPoint, state: Arc<ClusterState>) {
        (self.image.state, self.image.applied, self.compacted) = (state, point, point);
        self.image.hard_state.commit_index = point.index;
        self.entries.clear();
        self.needs_image_record = true;
        self.update_members();
    }

    fn mark_unrecorded(&mut self, index: u64) {
        self.unrecorded_index = Some(self.unrecorded_index.map_or(index, |earlier| earlier.min(index)));
    }

    fn update_members(&mut self) {
        let mut members = self.image.state.managers.clone();
        let mut leaving_member = LeavingManager::find_id(&self.image.state.extensions);
        let entries = self.get_entries_after(self.image.applied.index).iter();
        for entry in entries.filter(|entry| entry.is_membership_change) {
            // An invalid entry stops the manager when it is applied.
            if let Ok(Some((_, Command::ChangeManagers(change)))) = entry.decode_command() {
                change.apply_to(&mut members);
                if let ManagerChange::AnnounceRemoval(id) = change {
                    leaving_member = Some(id);
                }
            }
        }
        self.leaving_member = leaving_member.filter(|id| members.contains_key(id));
        self.members = members;
    }

    fn get_entries_after(&self, index: u64) -> &[Entry] {
        &self.entries[self.count_entries(index)..]
    }

    /// Returns the number of retained entries up to `index`.
    fn count_entries(&self, index: u64) -> usize {
        (index - self.compacted.index) as usize
    }
}
