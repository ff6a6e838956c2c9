//! Log replication: the leader's progress table, and the follower's consistency check.

use std::collections::BTreeMap;

use rushkv_types::{Duration, Instant, WallTime};

use super::{Content, ELECTION_TICKS, Entry, LogPoint, Raft, Role, compute_quorum_value};
use crate::state::{Command, ManagerId};

const HEARTBEAT_TICKS: u32 = 2;
/// A leader that has heard no majority for this long steps down.
const QUORUM_TIMEOUT_TICKS: u32 = 15;
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// A follower with this many unacknowledged entries receives only heartbeats.
const MAX_INFLIGHT_ENTRY_COUNT: u64 = 1024;
const MAX_UNCOMMITTED_ENTRY_COUNT: u64 = 4096;

/// What the leader knows about one follower.
struct Progress {
    matched_index: u64,
    /// The index after which the next message continues.
    sent_index: u64,
    /// The follower has rejected a message. `sent_index` stays fixed until it accepts one.
    is_probing: bool,
    /// No further entries are sent once `sent_index` has reached this index.
    window_end: u64,
    heard_at: Instant,
    /// When the follower last said that it follows. Unlike its replies, that does not wait for its disk.
    announced_at: Instant,
    next_snapshot_at: Instant,
    /// The latest check of the term that the follower has confirmed.
    confirmed_check: u64,
}

impl Progress {
    fn new(sent_index: u64, now: Instant) -> Self {
        let window_end = sent_index + MAX_INFLIGHT_ENTRY_COUNT;
        Self {
            matched_index: 0,
            sent_index,
            is_probing: false,
            window_end,
            heard_at: now,
            announced_at: now,
            next_snapshot_at: now,
            confirmed_check: 0,
        }
    }
}

/// The state of the leader of one term.
pub(super) struct Leadership {
    pub next_heartbeat_at: Instant,
    followers: BTreeMap<ManagerId, Progress>,
    /// The last entry of this term that the leader's own disk holds, or 0.
    synced_index: u64,
    /// The intended successor, and the time at which the attempt ends.
    transfer: Option<(ManagerId, Instant)>,
    /// The number of the latest check of the term.
    last_check: u64,
}

impl Raft {
    /// Appends `command` and returns its index, or `None` if this manager cannot accept it now.
    pub fn propose_command(&mut self, time: WallTime, command: &Command) -> Option<u64> {
        let Role::Leader(Leadership { transfer: None, .. }) = self.role else { return None };
        let applied = self.log.get_applied();
        let is_refused = applied.term != self.get_term()
            || self.log.get_last().index - applied.index >= MAX_UNCOMMITTED_ENTRY_COUNT
            || matches!(command, Command::ChangeManagers(_)) && self.log.has_pending_membership_change();
        (!is_refused).then(|| self.append_command(Some((time, command))))
    }

    /// Sends each follower the entries that it has not been sent, so that one message carries a whole turn.
    pub fn send_new_entries(&mut self, now: Instant) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let (members, last_index) = (self.log.get_members(), self.log.get_last().index);
        // A learner starts from a snapshot, which must list it. A removed manager never receives its own removal.
        leadership.followers.retain(|id, _| members.contains_key(id));
        for (&id, record) in members.iter().filter(|(id, _)| **id != self.log.get_id()) {
            if record.is_voter || self.log.get_state().managers.contains_key(&id) {
                leadership.followers.entry(id).or_insert_with(|| Progress::new(last_index - 1, now));
            }
        }
        let is_due = |progress: &Progress| {
            !progress.is_probing && progress.sent_index < last_index.min(progress.window_end)
        };
        let due_followers = leadership.followers.iter().filter(|(_, progress)| is_due(progress));
        for id in due_followers.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.send_append(id, now);
        }
    }

    /// Records that the disk holds the log up to `point`.
    pub fn record_sync(&mut self, point: LogPoint) {
        if let Role::Leader(leadership) = &mut self.role
            && point.term == self.log.get_hard_state().term
        {
            leadership.synced_index = point.index;
            self.advance_commit();
        }
    }

    /// Returns the index up to which the manager `id` has synced this leader's log.
    pub fn get_matched_index(&self, id: ManagerId) -> u64 {
        let Role::Leader(leadership) = &self.role else { return 0 };
        match id == self.log.get_id() {
            true => leadership.synced_index,
            false => leadership.followers.get(&id).map_or(0, |progress| progress.matched_index),
        }
    }

    /// Records that `id` follows this leader. That keeps the leader in its role until `reply_timeout` after the last reply
    /// of `id`, but confirms no entry and no read. Another manager may reach a majority whose disks work.
    pub fn record_announcement(&mut self, id: ManagerId, reply_timeout: Duration, now: Instant) {
        if let Some(progress) =
            self.find_progress(id).filter(|progress| now - progress.heard_at < reply_timeout)
        {
            progress.announced_at = now;
        }
    }

    /// Forgets what `id` has acknowledged, because its disk may be older now.
    pub fn reset_progress(&mut self, id: ManagerId) {
        let last_index = self.log.get_last().index;
        self.outbox.retain(|message| message.receiver != id);
        if let Some(progress) = self.find_progress(id) {
            *progress = Progress::new(last_index, progress.heard_at);
        }
    }

    /// Makes the voter `id` start an election once it has the whole log. Proposals are refused meanwhile, for at most
    /// one election timeout.
    pub fn transfer_leadership(&mut self, id: ManagerId, now: Instant) {
        if let Role::Leader(leadership) = &mut self.role
            && leadership.transfer.is_none_or(|(successor, _)| successor != id)
        {
            leadership.transfer = Some((id, now + self.tick * ELECTION_TICKS));
            self.continue_transfer(id);
        }
    }

    /// Asks the voters whether this leader's term is still the latest, and returns the number of that check.
    pub fn start_term_check(&mut self) -> Option<u64> {
        let Role::Leader(leadership) = &mut self.role else { return None };
        leadership.last_check += 1;
        let number = leadership.last_check;
        self.send_to_voters(self.get_term(), || Content::TermCheck { number });
        Some(number)
    }

    /// Returns the latest check that a majority has confirmed, or 0. No later leader existed when it started.
    pub fn get_confirmed_check(&self) -> u64 {
        let Role::Leader(leadership) = &self.role else { return 0 };
        compute_quorum_value(&self.log, |id| match id == self.log.get_id() {
            true => leadership.last_check,
            false => leadership.followers.get(&id).map_or(0, |progress| progress.confirmed_check),
        })
    }

    pub(super) fn handle_term_confirmation(&mut self, id: ManagerId, number: u64) {
        if let Some(progress) = self.find_progress(id) {
            progress.confirmed_check = progress.confirmed_check.max(number);
        }
    }

    pub(super) fn become_leader(&mut self, now: Instant) {
        self.role = Role::Leader(Leadership {
            next_heartbeat_at: now,
            followers: BTreeMap::new(),
            synced_index: 0,
            transfer: None,
            last_check: 0,
        });
        self.backoff.record_leader(self.get_term(), now);
        self.append_command(None);
        self.send_new_entries(now);
    }

    pub(super) fn run_leader_timers(&mut self, now: Instant) {
        let Role::Leader(leadership) = &mut self.role else { return };
        if now < leadership.next_heartbeat_at {
            return;
        }
        leadership.next_heartbeat_at = now + self.tick * HEARTBEAT_TICKS;
        leadership.transfer.take_if(|(_, deadline)| now >= *deadline);
        let get_heard_at = |id| {
            leadership.followers.get(&id).map_or(now, |progress| progress.heard_at.max(progress.announced_at))
        };
        let timeout = self.backoff.scale_timeout(self.tick * QUORUM_TIMEOUT_TICKS, now);
        if now - compute_quorum_value(&self.log, get_heard_at) >= timeout {
            return self.step_down(self.get_term(), now);
        }
        for id in leadership.followers.keys().copied().collect::<Vec<_>>() {
            self.send_append(id, now);
        }
    }

    /// Performs the follower's consistency check and append, and returns its reply.
    pub(super) fn append_entries(
        &mut self,
        previous: LogPoint,
        entries: Vec<Entry>,
        leader_commit_index: u64,
    ) -> Content {
        let commit_index = self.log.get_hard_state().commit_index;
        // Committed entries are equal on all managers, and may be compacted.
        if previous.index >= commit_index && self.log.find_point(previous.index) != Some(previous) {
            let last_index = self.log.get_last().index;
            let hint_index = if last_index < previous.index { last_index } else { commit_index };
            return Content::AppendRejected { previous_index: previous.index, hint_index };
        }
        let index = commit_index.max(previous.index + entries.len() as u64);
        for entry in entries.into_iter().filter(|entry| entry.point.index > commit_index) {
            if self.log.find_point(entry.point.index) != Some(entry.point) {
                self.log.put_entry(entry);
            }
        }
        self.log.commit_entries(leader_commit_index.min(index));
        Content::AppendAccepted { index }
    }

    pub(super) fn handle_acceptance(&mut self, id: ManagerId, index: u64, now: Instant) {
        let last_index = self.log.get_last().index;
        let Some(progress) = self.find_progress(id).filter(|_| index <= last_index) else { return };
        progress.heard_at = now;
        progress.matched_index = progress.matched_index.max(index);
        progress.window_end = progress.matched_index + MAX_INFLIGHT_ENTRY_COUNT;
        if index >= progress.sent_index {
            (progress.sent_index, progress.is_probing) = (index, false);
        }
        self.advance_commit();
        self.continue_transfer(id);
    }

    pub(super) fn handle_rejection(&mut self, id: ManagerId, previous_index: u64, hint: u64, now: Instant) {
        let (compacted_index, applied) = (self.log.get_compacted().index, self.log.get_applied());
        let next_snapshot_at = now + self.tick * ELECTION_TICKS;
        let Some(progress) = self.find_progress(id) else { return };
        progress.heard_at = now;
        // The messages that were in flight behind a lost one are rejected too, and need no further answer.
        if previous_index <= progress.matched_index
            || progress.is_probing && previous_index != progress.sent_index.max(compacted_index)
        {
            return;
        }
        progress.sent_index = hint.min(progress.sent_index).max(progress.matched_index);
        progress.is_probing = true;
        if progress.sent_index >= compacted_index {
            self.send_append(id, now);
        } else if now >= progress.next_snapshot_at {
            (progress.sent_index, progress.next_snapshot_at) = (applied.index, next_snapshot_at);
            self.send_message(id, Content::Snapshot { point: applied, state: self.log.get_state().clone() });
        }
    }

    fn append_command(&mut self, command: Option<(WallTime, &Command)>) -> u64 {
        let point = LogPoint { term: self.get_term(), index: self.log.get_last().index + 1 };
        self.log.put_entry(Entry::new(point, command));
        point.index
    }

    /// Sends the next entries, or only a heartbeat if the follower is silent or has too many in flight.
    fn send_append(&mut self, id: ManagerId, now: Instant) {
        let Role::Leader(leadership) = &mut self.role else { return };
        let progress = leadership.followers.get_mut(&id).expect("only a follower is sent entries");
        let commit_index = self.log.get_hard_state().commit_index;
        let previous = self.log.find_point(progress.sent_index);
        let has_capacity = match progress.is_probing {
            true => now - progress.heard_at < self.tick * ELECTION_TICKS,
            false => progress.sent_index < progress.window_end,
        };
        let entries = match previous {
            Some(previous) if has_capacity => self.log.copy_entries(previous.index, MAX_MESSAGE_BYTES),
            _ => Vec::new(),
        };
        // The rejection of a heartbeat at the compacted entry causes a snapshot.
        progress.is_probing |= previous.is_none();
        if !progress.is_probing {
            progress.sent_index += entries.len() as u64;
        }
        let previous = previous.unwrap_or(self.log.get_compacted());
        self.send_message(id, Content::Append { previous, entries, commit_index });
    }

    fn advance_commit(&mut self) {
        let index = compute_quorum_value(&self.log, |id| self.get_matched_index(id));
        // An entry of an earlier term commits only together with one of this term.
        if self.log.find_point(index).is_some_and(|point| point.term == self.get_term()) {
            self.log.commit_entries(index);
        }
    }

    fn continue_transfer(&mut self, id: ManagerId) {
        if matches!(self.role, Role::Leader(Leadership { transfer: Some((successor, _)), .. }) if successor == id)
            && self.get_matched_index(id) == self.log.get_last().index
        {
            self.send_message(id, Content::Transfer);
        }
    }

    fn find_progress(&mut self, id: ManagerId) -> Option<&mut Progress> {
        let Role::Leader(leadership) = &mut self.role else { return None };
        leadership.followers.get_mut(&id)
    }
}
