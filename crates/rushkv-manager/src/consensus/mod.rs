//! Raft among the managers, on the `raft` crate.
//!
//! This module feeds the library with ticks and messages, makes its output durable before releasing the
//! messages that depend on it, and applies committed commands. The library assumes that a disk never loses
//! synced data; [`verification`] removes that assumption, and [`group`] replaces managers that lost theirs.

mod durability;
mod format1;
mod group;
mod peers;
mod storage;
mod verification;
mod wire;

use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb::{ConfChange, ConfChangeType, Entry, Message, MessageType};
use raft::{Config, Progress, RawNode, Ready, SnapshotStatus, StateRole};
use rushkv_log::BatchNumber;
use rushkv_types::driver::{Host, JobOutput};
use rushkv_types::frame::{FrameError, append_value, take_value};
use rushkv_types::storage::{Disk, StorageResult};
use rushkv_types::{Duration, Instant, Random};

use crate::ManagerSettings;
use crate::reach::Reach;
use crate::state::{ClusterState, Command, Effects, ManagerChange, ManagerId};
use durability::{DurableLog, Record};
use peers::Peers;
use storage::{Ballot, Image, LogPoint, RaftStorage, decode_command};
use verification::Verification;
use wire::{Body, Envelope, RaftMessage, StoredEntry};

/// The number of ticks in the election timeout.
const ELECTION_TICKS: usize = 10;
/// Randomized election timeouts are shorter than this.
const MAX_ELECTION_TICKS: usize = 18;
const HEARTBEAT_TICKS: usize = 2;
const MESSAGE_LIFETIME_TICKS: u32 = 25;
/// Exceeds the message lifetime even if two clocks drift by 10% in opposite directions.
const QUARANTINE_TICKS: u32 = 32;
const _: () = assert!(QUARANTINE_TICKS * 9 > MESSAGE_LIFETIME_TICKS * 11);
const _: () = assert!(MAX_ELECTION_TICKS < MESSAGE_LIFETIME_TICKS as usize);

const MAX_INFLIGHT_MESSAGE_COUNT: usize = 256;
const MAX_UNCOMMITTED_ENTRY_COUNT: u64 = 4096;
/// Raft messages are dropped while this much output waits for the disk.
const MAX_PENDING_READY_COUNT: usize = 4096;
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

/// Raft output that waits for the disk.
struct PendingReady {
    number: u64,
    batch: BatchNumber,
    term: u64,
    created_at: Instant,
    messages: Vec<Message>,
}

/// One manager's part in the manager group.
pub struct Consensus {
    settings: ManagerSettings,
    random: Random,
    node: RawNode<RaftStorage>,
    log: DurableLog,
    pending_readies: VecDeque<PendingReady>,
    durable_term: u64,
    peers: Peers,
    verification: Verification,
    election_ticks: usize,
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
        let (log, image) = DurableLog::open(disk, &settings, &mut random)?;
        let lifetime = get_tick(&settings) * MESSAGE_LIFETIME_TICKS;
        let peers = Peers::new(settings.address.clone(), random.draw_u64() | 1, lifetime);
        let (image, verification) = match image.state.group {
            Some(_) => (image, Verification::RESTARTED),
            None => (build_empty_image(&mut random), Verification::NEW),
        };
        Ok(Self {
            settings,
            random,
            durable_term: image.ballot.term,
            node: create_node(image),
            log,
            pending_readies: VecDeque::new(),
            peers,
            verification,
            election_ticks: ELECTION_TICKS,
            started_at: None,
            next_tick_at: Instant::ZERO,
            next_hello_at: Instant::ZERO,
            leader_seen_at: Instant::ZERO,
            reach: Reach::default(),
            transfer_term: 0,
            next_campaign_at: Instant::ZERO,
        })
    }

    /// Returns the state as of the last applied entry.
    pub fn get_state(&self) -> &Arc<ClusterState> {
        &self.node.store().state
    }

    /// Returns the term if this manager is the leader and has applied all earlier terms.
    pub fn get_leader_term(&self) -> Option<u64> {
        let raft = &self.node.raft;
        (raft.state == StateRole::Leader && self.node.store().applied.term == raft.term).then_some(raft.term)
    }

    /// Returns whether another manager is known to lead.
    pub fn is_following(&self) -> bool {
        self.node.raft.state == StateRole::Follower && self.node.raft.leader_id != raft::INVALID_ID
    }

    /// Returns whether this manager is a voter whose log is known to be recent enough.
    pub fn is_voting(&self) -> bool {
        self.node.raft.promotable() && self.verification.permits_vote(u64::MAX, self.get_last_entry())
    }

    /// Returns the index of the last applied entry.
    pub fn get_applied_index(&self) -> u64 {
        self.node.store().applied.index
    }

    /// Appends `command` to the log and returns its index, or `None` if the leader cannot accept it now.
    pub fn propose_command(&mut self, host: &mut dyn Host, command: &Command) -> Option<u64> {
        self.get_leader_term()?;
        if self.get_last_entry().index - self.get_applied_index() >= MAX_UNCOMMITTED_ENTRY_COUNT {
            return None;
        }
        let mut payload = Vec::new();
        append_value(&mut payload, &(host.read_wall_clock(), command));
        match command {
            Command::ChangeManagers(_) if self.node.raft.has_pending_conf() => return None,
            Command::ChangeManagers(change) => self.node.propose_conf_change(payload, convert_change(change)),
            _ => self.node.propose(Vec::new(), payload),
        }
        .ok()?;
        Some(self.get_last_entry().index)
    }

    /// Processes a frame from another manager. Returns the server's frame if it was forwarded.
    pub fn handle_frame(
        &mut self,
        host: &mut dyn Host,
        mut body: &[u8],
    ) -> Result<Option<Vec<u8>>, FrameError> {
        let envelope: Envelope = take_value(&mut body)?;
        let now = host.read_clock();
        // An expired candidacy must end before a vote is counted.
        self.run_ticks(host, now);
        if self.peers.record_stamp(&envelope, now) {
            self.reset_progress(envelope.sender_id);
            self.next_hello_at = now;
        }
        if !self.peers.is_fresh(&envelope, now) {
            return Ok(None);
        }
        let own_group = self.get_state().group;
        let is_same_group = envelope.group == own_group || envelope.group.is_none() || own_group.is_none();
        match envelope.body {
            Body::Hello(ref hello) => {
                self.peers.record_hello(&envelope, hello, now);
                self.handle_hello(host, envelope.group, hello, now);
            }
            Body::Raft(message) if is_same_group => match message.decode_message(envelope.sender_id) {
                Some(message) => self.step_message(message),
                None => tracing::warn!(sender = envelope.sender, "dropped a malformed Raft message"),
            },
            Body::Raft(_) => {}
            Body::Forward(frame) => return Ok(Some(frame)),
        }
        Ok(None)
    }

    /// Processes the output of a job, or returns it if it belongs to another component.
    pub fn handle_job(&mut self, host: &mut dyn Host, output: JobOutput) -> StorageResult<Option<JobOutput>> {
        self.log.handle_job(host, output)
    }

    /// Runs the timers that are due. `reach` is what this manager has recently received from servers.
    pub fn run_timers(&mut self, host: &mut dyn Host, reach: Reach, now: Instant) {
        self.reach = reach;
        self.run_ticks(host, now);
        if self.node.raft.leader_id != raft::INVALID_ID {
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
        loop {
            self.release_synced_readies(host);
            if !self.node.has_ready() {
                return Ok(());
            }
            let mut ready = self.node.ready();
            let committed_entries = ready.take_committed_entries();
            self.persist_ready(host, &ready, &committed_entries);
            let mut held_messages = ready.take_persisted_messages();
            let mut early_messages = ready.take_messages();
            // A sole voter becomes the leader before its term is durable.
            if self.durable_term < self.node.raft.term {
                held_messages.append(&mut early_messages);
            }
            self.pending_readies.push_back(PendingReady {
                number: ready.number(),
                batch: self.log.get_last_batch(),
                term: self.node.raft.term,
                created_at: now,
                messages: held_messages,
            });
            self.node.advance_append_async(ready);
            self.send_messages(host, early_messages);
            committed_entries.iter().try_for_each(|entry| self.apply_entry(entry, effects))?;
        }
    }

    /// Submits buffered writes, and returns the time of the next required turn.
    pub fn flush_writes(&mut self, host: &mut dyn Host) -> Instant {
        let log_deadline = self.log.flush_records(host, || self.node.store().build_image(self.node.raft.id));
        log_deadline.min(self.next_tick_at).min(self.next_hello_at)
    }

    fn get_last_entry(&self) -> LogPoint {
        let log = &self.node.raft.raft_log;
        LogPoint { term: log.last_term(), index: log.last_index() }
    }

    fn can_campaign(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.is_voting()
            && self.next_tick_at >= self.next_campaign_at
            && log.persisted == log.last_index()
            && self.pending_readies.len() < MAX_PENDING_READY_COUNT
    }

    fn run_ticks(&mut self, host: &mut dyn Host, now: Instant) {
        let tick = get_tick(&self.settings);
        if self.started_at.is_none() {
            self.started_at = Some(now);
            self.leader_seen_at = now;
            self.next_tick_at = now;
        }
        if now < self.next_tick_at {
            return;
        }
        // Ticks missed during a freeze count, up to the number that ends any candidacy or leadership.
        let due_count = ((now - self.next_tick_at).as_nanos() / tick.as_nanos()) as usize + 1;
        self.next_tick_at = now + tick;
        for _ in 0..due_count.min(2 * ELECTION_TICKS) {
            self.advance_tick();
        }
        self.update_verification(host, now);
        if self.node.raft.state == StateRole::Leader {
            self.maintain_group(host, now);
            self.check_disk_progress(host, now);
        }
    }

    fn advance_tick(&mut self) {
        let can_campaign = self.can_campaign();
        let raft = &mut self.node.raft;
        if raft.state != StateRole::Leader && !can_campaign {
            raft.election_elapsed += 1;
            if raft.election_elapsed >= ELECTION_TICKS {
                raft.become_follower(raft.term, raft::INVALID_ID);
            }
            return;
        }
        // The library draws this timeout from the operating system, which would break replay.
        if raft.election_elapsed == 0 {
            self.election_ticks = self.choose_election_ticks();
        }
        self.node.raft.set_randomized_election_timeout(self.election_ticks);
        self.node.raft.tick();
    }

    /// The followers of a leader take distinct timeouts in the cyclic order of their ids after the leader's,
    /// so the first election has one candidate, and two failing managers do not succeed each other for ever.
    /// Later attempts are random.
    fn choose_election_ticks(&mut self) -> usize {
        let raft = &self.node.raft;
        let (low, high) = (ELECTION_TICKS + 1, MAX_ELECTION_TICKS - 1);
        if raft.leader_id == raft::INVALID_ID {
            return self.random.draw_between(low as u64, high as u64) as usize;
        }
        let get_distance = |id: ManagerId| id.wrapping_sub(raft.leader_id);
        let voters = self.get_state().managers.iter().filter(|(_, record)| record.is_voter);
        let rank = voters.filter(|(id, _)| (1..get_distance(raft.id)).contains(&get_distance(**id))).count();
        high.min(low + 2 * rank)
    }

    /// Passes the leadership on when a write has been waiting for an election timeout.
    fn check_disk_progress(&mut self, host: &mut dyn Host, now: Instant) {
        let Some(oldest) = self.pending_readies.front() else { return };
        let stall = now - oldest.created_at;
        if stall < self.settings.election_timeout || self.log.is_synced(oldest.batch) {
            return;
        }
        let Some(successor) = self.choose_successor(now) else { return };
        if stall < 2 * self.settings.election_timeout {
            self.node.transfer_leader(successor);
        } else {
            self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
        }
        host.count_event("manager_leader_disk_stalled");
    }

    fn step_message(&mut self, mut message: Message) {
        let last_entry = LogPoint { term: message.log_term, index: message.index };
        let is_permitted = match message.msg_type {
            MessageType::MsgRequestVote => self.verification.permits_vote(message.term, last_entry),
            // A pre-vote promises nothing, and the exchange spreads the current term and commit index. It is
            // dropped only if Raft would grant it although the vote will be refused.
            MessageType::MsgRequestPreVote => {
                self.verification.permits_vote(u64::MAX, last_entry)
                    || self.verification.is_verified() && last_entry < self.get_last_entry()
            }
            MessageType::MsgTimeoutNow => self.can_campaign(),
            // The library trusts an acknowledged index, and its arithmetic overflows on a malformed one.
            MessageType::MsgAppendResponse
                if !message.reject && message.index > self.get_last_entry().index =>
            {
                false
            }
            _ => self.verification.is_verified(),
        };
        let is_backlogged = self.pending_readies.len() >= MAX_PENDING_READY_COUNT
            || self.log.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES;
        if !is_permitted || is_backlogged || message.to != self.node.raft.id {
            return;
        }
        // The library panics on a commit index beyond the log, which a leader may send to an old disk.
        if message.msg_type == MessageType::MsgHeartbeat && message.commit > self.get_last_entry().index {
            message.commit = 0;
        }
        if let Err(error) = self.node.step(message) {
            tracing::debug!(%error, "Raft refused a message");
        }
    }

    /// Forgets what `id` has acknowledged, because its disk may be older now.
    fn reset_progress(&mut self, id: ManagerId) {
        let next_index = self.get_last_entry().index + 1;
        let raft = &mut self.node.raft;
        if id == raft.id {
            return;
        }
        raft.msgs.retain(|message| message.to != id);
        if let Some(progress) = raft.mut_prs().get_mut(id) {
            *progress = Progress::new(next_index, MAX_INFLIGHT_MESSAGE_COUNT);
        }
        for pending in &mut self.pending_readies {
            pending.messages.retain(|message| message.to != id);
        }
    }

    fn persist_ready(&mut self, host: &mut dyn Host, ready: &Ready, committed_entries: &[Entry]) {
        let id = self.node.raft.id;
        let storage = self.node.mut_store();
        if let Some(state) = ready.hs() {
            storage.ballot = Ballot { term: state.term, vote: state.vote, commit_index: state.commit };
        }
        let has_snapshot = !ready.snapshot().is_empty();
        if has_snapshot {
            host.count_event("manager_snapshot_installed");
            storage.install_snapshot(ready.snapshot());
        }
        storage.append_entries(ready.entries());
        // The commit index is written lazily, except that a restart must not forget a membership change.
        let changes_membership = committed_entries.iter().any(|entry| !entry.context.is_empty());
        if has_snapshot {
            self.log.append_record(&Record::Image(storage.build_image(id)));
        } else if ready.must_sync() || changes_membership {
            let entries = ready.entries().iter().map(StoredEntry::from).collect();
            self.log.append_record(&Record::Append { ballot: storage.ballot, entries });
        }
    }

    fn release_synced_readies(&mut self, host: &mut dyn Host) {
        while let Some(pending) =
            self.pending_readies.pop_front_if(|pending| self.log.is_synced(pending.batch))
        {
            self.durable_term = pending.term;
            self.node.on_persist_ready(pending.number);
            self.send_messages(host, pending.messages);
        }
        let applied_index = self.get_applied_index();
        if applied_index <= self.node.raft.raft_log.persisted {
            self.node.advance_apply_to(applied_index);
            self.node.mut_store().compact_entries(self.settings.retained_entry_count);
        }
    }

    fn apply_entry(&mut self, entry: &Entry, effects: &mut Effects) -> Result<(), String> {
        self.node.mut_store().applied = LogPoint { term: entry.term, index: entry.index };
        let Some((time, command)) = decode_command(entry)? else { return Ok(()) };
        let change = match &command {
            Command::ChangeManagers(change) => Some(convert_change(change)),
            _ => None,
        };
        Arc::make_mut(&mut self.node.mut_store().state).apply_command(time, command, effects);
        if let Some(change) = change {
            self.node
                .apply_conf_change(&change)
                .map_err(|error| format!("membership change failed: {error}"))?;
        }
        Ok(())
    }

    fn send_messages(&mut self, host: &mut dyn Host, messages: Vec<Message>) {
        for message in messages {
            let now = host.read_clock();
            // A manager without state knows its leader only from the hellos.
            let address =
                self.get_state().managers.get(&message.to).map(|record| &record.address).or_else(|| {
                    self.peers
                        .iter_announcements(now)
                        .find(|(_, peer)| peer.id == message.to)
                        .map(|found| found.0)
                });
            if let Some(address) = address {
                self.send_body(host, address, Body::Raft(RaftMessage::encode_message(&message)));
            }
            // If the snapshot is lost, the follower rejects the next append and receives another.
            if message.msg_type == MessageType::MsgSnapshot {
                self.node.report_snapshot(message.to, SnapshotStatus::Finish);
            }
        }
    }

    fn send_body(&self, host: &mut dyn Host, address: &str, body: Body) {
        self.peers.send_body(host, address, (self.node.raft.id, self.get_state().group), body);
    }

    /// Replaces this manager's identity and state with `image`, whose id must be new.
    fn replace_image(&mut self, image: Image) {
        self.log.append_record(&Record::Image(image.clone()));
        self.pending_readies.clear();
        self.durable_term = 0;
        self.verification = Verification::NEW;
        self.node = create_node(image);
    }
}

fn get_tick(settings: &ManagerSettings) -> Duration {
    settings.election_timeout / ELECTION_TICKS as u32
}

fn build_empty_image(random: &mut Random) -> Image {
    Image { id: random.draw_u64() | 1, ..Image::default() }
}

fn create_node(image: Image) -> RawNode<RaftStorage> {
    let config = Config {
        id: image.id,
        applied: image.applied.index,
        election_tick: ELECTION_TICKS,
        min_election_tick: ELECTION_TICKS,
        max_election_tick: MAX_ELECTION_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        max_size_per_msg: 1 << 20,
        max_inflight_msgs: MAX_INFLIGHT_MESSAGE_COUNT,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, RaftStorage::new(image), &logger).expect("the Raft configuration is valid")
}

fn convert_change(change: &ManagerChange) -> ConfChange {
    let (change_type, node_id) = match *change {
        ManagerChange::AddLearner(id, _) => (ConfChangeType::AddLearnerNode, id),
        ManagerChange::Promote(id) => (ConfChangeType::AddNode, id),
        ManagerChange::Remove(id) => (ConfChangeType::RemoveNode, id),
    };
    ConfChange { change_type, node_id, ..ConfChange::default() }
}
