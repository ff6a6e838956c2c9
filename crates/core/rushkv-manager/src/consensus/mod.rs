//! One manager's part in the manager group.
//!
//! This module feeds [`raft`] with time and messages, makes its output durable before releasing the messages that
//! depend on it, and applies committed commands. Raft assumes that a disk never loses synced data; [`verification`]
//! removes that assumption, and [`group`] replaces managers that lost theirs.

mod durability;
mod feature_version;
mod format1;
mod group;
mod history;
mod lag;
mod peers;
mod raft;
mod unreadable_state;
mod verification;
mod wire;

use std::collections::VecDeque;
use std::sync::Arc;

use rushkv_log::BatchNumber;
use rushkv_types::driver::{Host, JobOutput};
use rushkv_types::frame::{FrameError, take_value};
use rushkv_types::storage::{Disk, StorageError, StorageResult};
use rushkv_types::{Duration, Instant, Random};

use crate::ManagerSettings;
use crate::reach::Reach;
use crate::state::{ClusterState, Command, Effects, ManagerId, is_voter};
use durability::DurableLog;
use history::HistoryStatus;
use lag::EntryAges;
use peers::Peers;
use raft::{Content, ELECTION_TICKS, Image, LogPoint, MAX_ELECTION_TICKS, Message, Raft};
use unreadable_state::{OpenResult, UnreadableState};
use verification::Verification;
use wire::{Body, Envelope};

const MESSAGE_LIFETIME_TICKS: u32 = 25;
/// Exceeds the message lifetime even if two clocks drift by 10% in opposite directions.
const QUARANTINE_TICKS: u32 = 32;
const _: () = assert!(QUARANTINE_TICKS * 9 > MESSAGE_LIFETIME_TICKS * 11);
const _: () = assert!(MAX_ELECTION_TICKS < MESSAGE_LIFETIME_TICKS);

/// A write may wait for the previous one, so an equally fast disk can take twice as long.
const SLOW_DISK_FACTOR: u32 = 3;
/// A leader whose write takes this long steps down, however slow the others are. Its jobs may hang too.
/// A follower whose reply takes this long no longer counts for the leader's majority.
/// It covers three syncs of 1.5 s: the previous batch, the batch of the write, and its confirmation.
const DISK_TIMEOUT: Duration = Duration::from_millis(4_500);

/// Raft messages are dropped while this much output waits for the disk.
const MAX_HELD_MESSAGE_COUNT: usize = 4096;
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

/// A record that is not durable yet.
struct PendingWrite {
    batch: BatchNumber,
    is_damaged: bool,
    term: u64,
    last_entry: LogPoint,
    created_at: Instant,
    /// How long the other managers took to commit `last_entry` without this one.
    commit_latency: Option<Duration>,
}

/// One manager's part in the manager group.
pub struct Consensus {
    settings: ManagerSettings,
    random: Random,
    raft: Raft,
    /// Absent while the stored state is unreadable.
    log: Option<DurableLog>,
    unreadable_state: UnreadableState,
    pending_writes: VecDeque<PendingWrite>,
    /// Messages that wait until their batch is confirmed.
    held_messages: VecDeque<(BatchNumber, Message)>,
    durable_term: u64,
    /// A restart would still find the log damaged.
    is_durable_log_damaged: bool,
    entry_ages: EntryAges,
    peers: Peers,
    verification: Verification,
    history: HistoryStatus,
    /// Absent before the first turn.
    started_at: Option<Instant>,
    next_tick_at: Instant,
    next_hello_at: Instant,
    /// The last time at which a leader was known.
    leader_seen_at: Instant,
    reach: Reach,
    /// The last term in which this manager tried to pass the leadership to one with a better reach.
    transfer_term: u64,
    /// After such an attempt, this manager starts no election before this time.
    next_campaign_at: Instant,
}

impl Consensus {
    /// Recovers from `disk`.
    pub fn open(settings: ManagerSettings, disk: &dyn Disk, mut random: Random) -> StorageResult<Self> {
        match DurableLog::open(disk, &settings, &mut random) {
            Ok((log, image)) => Ok(Self::new(settings, Some(log), image, random)),
            Err(StorageError::DamagedTable(message)) => {
                tracing::error!(
                    "{message}; casting no vote until the state is readable or the group replaces it"
                );
                Ok(Self::new(settings, None, Image::default(), random))
            }
            Err(error) => Err(error),
        }
    }

    fn new(settings: ManagerSettings, log: Option<DurableLog>, image: Image, mut random: Random) -> Self {
        let lifetime = get_tick(&settings) * MESSAGE_LIFETIME_TICKS;
        let peers = Peers::new(settings.address.clone(), random.draw_u64() | 1, lifetime);
        let (image, verification) = match image.state.group {
            Some(_) => (image, Verification::RESTARTED),
            None => (build_empty_image(&mut random), Verification::NEW),
        };
        Self {
            durable_term: image.hard_state.term,
            is_durable_log_damaged: image.is_damaged,
            raft: Raft::new(image, get_tick(&settings), Random::new(random.draw_u64())),
            settings,
            random,
            log,
            unreadable_state: UnreadableState::default(),
            pending_writes: VecDeque::new(),
            held_messages: VecDeque::new(),
            entry_ages: EntryAges::default(),
            peers,
            verification,
            history: HistoryStatus::default(),
            started_at: None,
            next_tick_at: Instant::ZERO,
            next_hello_at: Instant::ZERO,
            leader_seen_at: Instant::ZERO,
            reach: Reach::default(),
            transfer_term: 0,
            next_campaign_at: Instant::ZERO,
        }
    }

    /// Returns the state as of the last applied entry.
    pub fn get_state(&self) -> &Arc<ClusterState> {
        self.raft.log.get_state()
    }

    /// Returns the term if this manager is the leader and has applied all earlier terms.
    pub fn get_leader_term(&self) -> Option<u64> {
        let term = self.raft.get_term();
        (self.raft.is_leader() && self.raft.log.get_applied().term == term).then_some(term)
    }

    /// Returns whether another manager is known to lead.
    pub fn is_following(&self) -> bool {
        !self.raft.is_leader() && self.raft.get_leader().is_some()
    }

    /// Returns whether this manager's promotion is committed, and its log is known to be recent enough.
    pub fn is_voting(&self) -> bool {
        is_voter(&self.get_state().managers, self.get_id())
            && self.has_caught_up()
            && !self.is_durable_log_damaged
    }

    /// Returns whether a write has been waiting for [`DISK_TIMEOUT`].
    pub fn is_disk_stalled(&self, now: Instant) -> bool {
        self.pending_writes.front().is_some_and(|write| now - write.created_at >= DISK_TIMEOUT)
    }

    /// Returns the index of the last applied entry.
    pub fn get_applied_index(&self) -> u64 {
        self.raft.log.get_applied().index
    }

    /// Appends `command` to the log and returns its index, or `None` if the leader cannot accept it now.
    pub fn propose_command(&mut self, host: &mut dyn Host, command: &Command) -> Option<u64> {
        self.label_term(host).then(|| self.raft.propose_command(host.read_wall_clock(), command))?
    }

    /// Makes every manager write an entry, unless the leader accepts none now. Returns the index of the last entry.
    pub fn probe_disks(&mut self, host: &mut dyn Host) -> u64 {
        self.propose_command(host, &Command::ProbeDisk);
        self.get_last_entry().index
    }

    /// Starts a linearizable read on the leader, and returns its number.
    pub fn start_read(&mut self) -> Option<u64> {
        self.raft.start_term_check()
    }

    /// Returns the latest read of this term for which [`Self::get_state`] holds everything that had committed at its start.
    pub fn get_completed_read(&self) -> u64 {
        let is_applied = self.get_leader_term().is_some()
            && self.get_applied_index() == self.raft.log.get_hard_state().commit_index;
        if is_applied { self.raft.get_confirmed_check() } else { 0 }
    }

    /// Processes a frame from another manager. Returns the server's frame if it was forwarded.
    pub fn handle_frame(
        &mut self,
        host: &mut dyn Host,
        mut body: &[u8],
    ) -> Result<Option<Vec<u8>>, FrameError> {
        let mut envelope: Envelope = take_value(&mut body)?;
        envelope.body = envelope.body.resolve_extensions()?;
        let now = host.read_clock();
        // An expired round of an election must end before a vote is counted.
        self.run_ticks(host, now);
        if self.is_unrelated_sender(&envelope, now) {
            return Ok(None);
        }
        if self.peers.record_stamp(&envelope, now) {
            self.reset_progress(envelope.sender_id);
            self.next_hello_at = now;
        }
        if !self.peers.is_fresh(&envelope, now) {
            return Ok(None);
        }
        let own_group = self.get_state().group;
        let is_same_group = match (own_group, envelope.group) {
            (None, Some(group)) => self.may_join_cluster(group.cluster, now),
            (_, group) => group.is_none() || group == own_group,
        };
        let is_foreign =
            own_group.zip(envelope.group).is_some_and(|(own, other)| own.cluster != other.cluster);
        match envelope.body {
            Body::Hello(ref hello) => {
                self.peers.record_hello(&envelope, hello, is_foreign, now);
                if is_same_group && hello.has_leader && hello.term == self.raft.get_term() {
                    self.raft.record_announcement(envelope.sender_id, DISK_TIMEOUT, now);
                }
                self.handle_hello(host, envelope.group, hello, now);
            }
            Body::HelloRequest => self.next_hello_at = now,
            Body::Raft(message) if !message.is_valid() => return Err(FrameError::InvalidValue),
            // The sender of an earlier vote may have restarted since, forgotten it and ended its quarantine.
            Body::Raft(Message { content: Content::VoteGranted, .. })
                if !self.raft.is_in_current_round(envelope.echo.time) => {}
            Body::Raft(message) if is_same_group => self.step_message(host, envelope.sender_id, message, now),
            Body::Raft(_) | Body::ExtendedSnapshot(..) => {}
            Body::Forward(frame) => return Ok((!is_foreign).then_some(frame)),
        }
        Ok(None)
    }

    /// Processes the output of a job, or returns it if it belongs to another component.
    pub fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) -> StorageResult<Option<JobOutput>> {
        match (output.downcast::<OpenResult>(), &mut self.log) {
            (Ok(result), _) => self.handle_open_result(host, *result).map(|()| None),
            (Err(output), Some(log)) => log.handle_job(host, output),
            (Err(output), None) => Ok(Some(output)),
        }
    }

    /// Runs the timers that are due. `reach` is what this manager has recently received from servers.
    pub fn run_timers(&mut self, host: &mut dyn Host, reach: Reach, now: Instant) {
        self.reach = reach;
        self.run_ticks(host, now);
        self.adopt_history_verification(now);
        if self.raft.get_leader().is_some() {
            self.leader_seen_at = now;
        }
        if now >= self.next_hello_at {
            self.send_hellos(host, now);
        }
    }

    /// Processes all output of Raft, and applies committed commands. An error is fatal.
    pub fn process_output(
        &mut self,
        host: &mut dyn Host,
        now: Instant,
        effects: &mut Effects,
    ) -> Result<(), String> {
        let Some(log) = &mut self.log else {
            self.retry_opening(host, now);
            return Ok(());
        };
        while let Some(write) = self.pending_writes.pop_front_if(|write| log.is_confirmed(write.batch)) {
            (self.durable_term, self.is_durable_log_damaged) = (write.term, write.is_damaged);
            self.raft.record_sync(write.last_entry);
        }
        self.raft.send_new_entries(now);
        if let Some(record) = self.raft.log.take_record() {
            log.append_record(&record);
            self.pending_writes.push_back(PendingWrite {
                batch: log.get_last_batch(),
                is_damaged: self.raft.log.is_damaged(),
                term: self.raft.get_term(),
                last_entry: self.raft.log.get_last(),
                created_at: now,
                commit_latency: None,
            });
        }
        let last_batch = log.get_last_batch();
        for message in std::mem::take(&mut self.raft.outbox) {
            // A leader writes in parallel with its followers, and a candidate with its voters. It may lead before its term is
            // durable.
            if self.raft.is_leader() && self.durable_term == self.raft.get_term()
                || matches!(message.content, Content::VoteRequest { .. })
            {
                self.send_message(host, message, now);
            } else {
                self.held_messages.push_back((last_batch, message));
            }
        }
        while let Some((_, message)) = self
            .held_messages
            .pop_front_if(|(batch, _)| self.log.as_ref().is_some_and(|log| log.is_confirmed(*batch)))
        {
            self.send_message(host, message, now);
        }
        self.raft.log.apply_entries(self.settings.retained_entry_count, effects)?;
        self.check_version_support()
    }

    /// Submits buffered writes, and returns the time of the next required turn.
    pub fn flush_writes(&mut self, host: &mut dyn Host) -> Instant {
        let version = self.get_state().map.get_versions().prepared;
        let flush_log =
            |log: &mut DurableLog| log.flush_records(host, version, || self.raft.log.build_image());
        let log_deadline = self.log.as_mut().map_or(Instant::NEVER, flush_log);
        log_deadline.min(self.raft.get_deadline()).min(self.next_tick_at).min(self.next_hello_at)
    }

    fn get_id(&self) -> ManagerId {
        self.raft.log.get_id()
    }

    fn get_last_entry(&self) -> LogPoint {
        self.raft.log.get_last()
    }

    /// Returns whether this manager's log is known to hold every committed entry that it has acknowledged.
    fn has_caught_up(&self) -> bool {
        self.verification.permits_vote(u64::MAX, self.get_last_entry())
    }

    fn may_campaign(&self, now: Instant) -> bool {
        self.has_caught_up() && now >= self.next_campaign_at && self.pending_writes.is_empty()
    }

    fn run_ticks(&mut self, host: &mut dyn Host, now: Instant) {
        if self.started_at.is_none() {
            self.started_at = Some(now);
            self.leader_seen_at = now;
        }
        self.raft.run_timers(self.may_campaign(now), now);
        if now < self.next_tick_at {
            return;
        }
        self.next_tick_at = now + get_tick(&self.settings);
        self.update_verification(host, now);
        if self.raft.is_leader() {
            self.maintain_group(host, now);
            self.entry_ages.record_index(self.get_last_entry().index, now);
            self.check_disk_progress(host, now);
        } else {
            self.entry_ages = EntryAges::default();
        }
    }

    /// Passes the leadership on when a write has been waiting for an election timeout, and much longer than the others
    /// needed to commit it. A successor whose disk is as slow would gain nothing.
    fn check_disk_progress(&mut self, host: &mut dyn Host, now: Instant) {
        if self.is_disk_stalled(now) && self.choose_successor(now).is_some() {
            host.count_event("manager_leader_disk_stalled");
            return self.raft.step_down(self.raft.get_term(), now);
        }
        let Some(oldest) = self.pending_writes.front_mut() else { return };
        if self.log.as_ref().is_some_and(|log| log.is_confirmed(oldest.batch))
            || self.raft.log.get_hard_state().commit_index < oldest.last_entry.index
        {
            return;
        }
        let stall = now - oldest.created_at;
        let timeout = self
            .settings
            .election_timeout
            .max(*oldest.commit_latency.get_or_insert(stall) * SLOW_DISK_FACTOR);
        if stall < timeout {
            return;
        }
        let Some(successor) = self.choose_successor(now) else { return };
        if stall < timeout + self.settings.election_timeout {
            self.raft.transfer_leadership(successor, now);
        } else {
            self.raft.step_down(self.raft.get_term(), now);
        }
        host.count_event("manager_leader_disk_stalled");
    }

    fn step_message(&mut self, host: &mut dyn Host, sender: ManagerId, message: Message, now: Instant) {
        let is_permitted = match message.content {
            Content::VoteRequest { last_entry, .. } => {
                self.verification.permits_vote(message.term, last_entry)
            }
            // A pre-vote promises nothing, and the exchange spreads the current term. It is dropped only if Raft would
            // grant it although the vote will be refused.
            Content::PreVoteRequest { last_entry } => {
                self.verification.permits_vote(u64::MAX, last_entry)
                    || self.verification.is_verified() && message.term <= self.raft.get_term()
            }
            Content::Transfer => self.may_campaign(now),
            _ => self.verification.is_verified(),
        };
        let is_backlogged = self.held_messages.len() >= MAX_HELD_MESSAGE_COUNT
            || self.log.as_ref().is_none_or(|log| log.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES);
        if !is_permitted || is_backlogged || message.receiver != self.get_id() {
            return;
        }
        let applied_index = self.get_applied_index();
        self.raft.handle_message(sender, message, now);
        if self.get_applied_index() != applied_index {
            host.count_event("manager_snapshot_installed");
        }
    }

    /// Forgets what `id` has acknowledged, and the messages to its previous run.
    fn reset_progress(&mut self, id: ManagerId) {
        self.raft.reset_progress(id);
        self.held_messages.retain(|(_, message)| message.receiver != id);
    }

    fn send_message(&self, host: &mut dyn Host, message: Message, now: Instant) {
        // A manager whose log does not list the receiver yet knows it only from the hellos.
        let listed_address = self.raft.log.get_members().get(&message.receiver).map(|record| &record.address);
        let address = listed_address.or_else(|| {
            let mut announcements = self.peers.iter_announcements(now);
            announcements.find(|(_, peer)| peer.id == message.receiver).map(|(address, _)| address)
        });
        if let Some(address) = address {
            self.send_body(host, address, Body::from_message(message));
        }
    }

    fn send_body(&self, host: &mut dyn Host, address: &str, body: Body) {
        self.peers.send_body(host, address, (self.get_id(), self.get_state().group), body);
    }

    /// Replaces this manager's identity and state with `image`, whose id must be new.
    fn replace_image(&mut self, image: Image) {
        self.pending_writes.clear();
        self.held_messages.clear();
        self.durable_term = 0;
        (self.verification, self.history) = (Verification::NEW, HistoryStatus::default());
        self.raft = Raft::new(image, get_tick(&self.settings), Random::new(self.random.draw_u64()));
        self.raft.log.request_image_record();
    }
}

fn get_tick(settings: &ManagerSettings) -> Duration {
    settings.election_timeout / ELECTION_TICKS
}

fn build_empty_image(random: &mut Random) -> Image {
    Image { id: random.draw_u64() | 1, ..Image::default() }
}
