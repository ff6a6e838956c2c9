//! The client's state machine: routing, batching and exactly-once retry, without I/O.
//!
//! A driver works in turns. It calls [`ClientCore::submit_call`] and the `handle_*` methods for whatever
//! is ready, then [`ClientCore::finish_turn`], which writes each connection's calls as one batch and
//! returns the time by which the next turn must start. Equal inputs and seed give equal outputs.
//!
//! # Routing
//!
//! A few servers push routes to the client, so it learns of a failover from a third server while the old
//! primary is still frozen, and re-sends the partition's unfinished calls in the same turn. A route is
//! replaced only by one with a higher epoch, unless its own server has disputed it for seconds, as after a
//! rollback of the cluster. Redirects therefore cannot loop: one that brings no higher
//! epoch is treated like `TRYAGAIN`, with exponential backoff. Calls for an unreachable server wait in
//! that server's queue, and only the connection attempt is repeated. A queue sends its oldest call first, so
//! a retry does not wait for a backlog twice. While a partition refuses calls, few of them are repeated.
//!
//! # Exactly-once retry
//!
//! Every attempt of a write carries the same client id, session slot and sequence, and the partition
//! answers a repetition from its stored reply. The expiry time is frozen as soon as one attempt may have
//! been applied, because the stored reply is guaranteed to exist only until that time.
//!
//! # Reads
//!
//! Identical unsent reads share one call (`sharing`). A read goes to a backup if its slot is hot or the backup is nearer
//! (`members`), and to a second member if it is late (`hedging`). Every member's reply is linearizable.
//!
//! # Ordering
//!
//! Calls that are unfinished at the same time take effect in any order, even for one key: a retry can
//! overtake or fall behind another call. A call submitted after another has ended takes effect after it, even if that
//! was uncertain (`fences`). A [`crate::Pipeline`] orders commands without waiting.

mod abandonment;
mod admission;
mod caller_bound;
mod calls;
mod demand;
mod fences;
mod hedge_policy;
mod hedging;
mod hints;
mod hot_slots;
mod item_returns;
mod link;
mod members;
mod pacing;
mod receive;
mod referrals;
mod reply_timeouts;
mod sessions;
mod sharing;
mod subscriptions;
mod timers;
mod typical_latency;
mod window;
mod write_deadlines;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use rushkv_commands::PopSource;
use rushkv_resp::native::{self, Batch, Call, Envelope, ReadMode, Tag, Watches};
use rushkv_types::driver::ConnectionId;
use rushkv_types::{
    Address, Duration, Epoch, FeatureVersion, Instant, Random, Slot, Version, WallTime, get_partition,
};

pub use self::abandonment::WriteId;
use self::caller_bound::CallerBound;
use self::calls::{CallIndex, CallState, CallTable, LARGE_CALL_BYTES, Owner, Phase};
use self::demand::{DemandSchedule, PartitionDemand};
use self::fences::Fences;
use self::hedge_policy::HedgePolicy;
use self::hedging::HedgeSchedule;
use self::hints::HintSchedule;
use self::hot_slots::HotSlots;
use self::item_returns::UnsentReturn;
use self::link::{Link, LinkState};
use self::members::KnownBackups;
use self::referrals::Referrals;
pub use self::reply_timeouts::MIN_REPLY_TIMEOUT;
use self::reply_timeouts::ReplyTimeouts;
use self::sessions::{ClusterClock, SessionSlots};
use self::sharing::RecentReads;
use self::typical_latency::TypicalLatency;
use crate::{CallError, Cause, ClientSettings};

/// Identifies a server address within one client. See [`ClientCore::get_server_address`].
pub type ServerIndex = u32;

/// The largest encoded request. The remainder of a frame is reserved for the call's header.
const MAX_REQUEST_BYTES: usize = native::MAX_CLIENT_FRAME_BYTES - 128;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The least mean interval between two retries of reads, or of writes, while their partition refuses them.
const REFUSED_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// The retries of this time may be sent at once. After a role swap, the new primary redirects for a few milliseconds if the
/// client receives the route before it does.
const REFUSED_RETRY_BURST_DURATION: Duration = Duration::from_millis(320);

/// The connections that a driver offers. The core chooses the ids and never reuses one.
pub trait Transport {
    /// Starts to connect. The driver reports a failure with [`ClientCore::handle_closed`].
    fn open_connection(&mut self, connection: ConnectionId, address: &str);

    /// Writes a prefix of `bytes` and returns its length, which may be 0 while connecting. A short write
    /// is followed by [`ClientCore::handle_writable`] or [`ClientCore::handle_closed`].
    fn write_connection(&mut self, connection: ConnectionId, bytes: &[u8]) -> usize;

    /// Closes a connection that the driver has not reported as closed. Later events for it are ignored.
    fn close_connection(&mut self, connection: ConnectionId);
}

/// One command, one transaction or one batch, within one slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Request<'a> {
    /// The slot of the request's keys.
    pub slot: Slot,
    /// Whether any command may modify data. Only writes get an exactly-once envelope.
    pub is_write: bool,
    /// Whether `commands` run atomically and yield the reply of `EXEC`. A script that is no write needs this or `batch`,
    /// because an error that it returns would otherwise look like a refusal.
    pub is_transaction: bool,
    /// Selects RESP3 rather than RESP2 for the reply.
    pub is_resp3: bool,
    /// Replaces the value of [`ClientSettings::reply_timeout`], if that is present, and also applies it to a read.
    /// [`Duration::MAX`] exempts the call.
    pub reply_timeout: Option<Duration>,
    /// Present if the call belongs to one of several pipelines that share the client.
    pub flow: Option<Flow>,
    /// The versions that a transaction requires.
    pub watches: Watches<'a>,
    /// A committed version of the partition. A watch of an absent key fails if the key was deleted after it.
    pub watch_version: Option<u64>,
    /// Present if `commands` are a batch.
    pub batch: Option<Batch>,
    /// Present for a transaction of one blocking pop whose items must not be lost. They are returned if it is abandoned or ends as
    /// uncertain. Otherwise the caller must call [`ClientCore::take_receipt`].
    pub pop_source: Option<PopSource>,
    /// RESP arrays, with `MULTI` and `EXEC` only in a batch.
    pub commands: &'a [u8],
}

/// The pipeline of a call. Pipelines take turns in the queue of a server.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    /// Identifies it for [`ClientCore::record_progress`].
    pub id: u64,
    /// The number of its other unfinished calls.
    pub call_count: usize,
    /// Whether further calls are about to follow, which compete with this one for the network.
    pub is_continued: bool,
}

/// The final reply to a call. It may be a RESP error such as `WRONGTYPE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallReply<'a> {
    /// One encoded RESP reply.
    pub bytes: &'a [u8],
    /// The version of the write in its partition, or 0 if nothing was logged.
    pub version: u64,
    /// The server that answered.
    pub server: ServerIndex,
}

/// The result that a completion callback receives with the call's token.
pub type CallResult<'a> = Result<CallReply<'a>, CallError>;

/// Counts of the client's events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientCounters {
    /// Attempts after the first.
    pub retry_count: u64,
    /// Calls that were refused with [`Cause::Overloaded`].
    pub shed_count: u64,
    /// Reads that were sent to another member because theirs was late or silent.
    pub hedge_count: u64,
    /// Calls that a backup answered.
    pub backup_reply_count: u64,
    /// Attempts that a backup declined.
    pub decline_count: u64,
    /// Reads that shared the request of an identical one.
    pub shared_count: u64,
    /// Pops whose undelivered items have been stored as [dead letters](rushkv_commands::ItemReturn::encode_dead_letter).
    pub dead_letter_count: u64,
}

impl ClientCounters {
    /// Returns the name, the description and the value of each count, for reports.
    pub fn list_counts(&self) -> [(&'static str, &'static str, u64); 7] {
        [
            ("retries", "Attempts of calls after their first.", self.retry_count),
            ("shed_calls", "Calls that were refused because their server is overloaded.", self.shed_count),
            ("hedges", "Reads that went to another member because theirs was late.", self.hedge_count),
            ("backup_replies", "Calls that a backup answered.", self.backup_reply_count),
            ("declines", "Reads that a backup declined.", self.decline_count),
            ("shared_reads", "Reads that shared the request of an identical one.", self.shared_count),
            (
                "dead_letters",
                "Pops whose undelivered items could not return to their key.",
                self.dead_letter_count,
            ),
        ]
    }
}

#[derive(Clone, Default)]
struct PartitionState {
    /// 0 while the partition has no route.
    epoch: Epoch,
    server: ServerIndex,
    /// When `server` first redirected a call without a higher epoch, since it last executed one.
    disputed_at: Option<Instant>,
    session_slots: SessionSlots,
    /// The partition's time at its latest `EXPIRED` reply. After a wall clock error it can be ahead of all clocks.
    time_floor: WallTime,
    /// For reads and for writes: if the last answer was a refusal, the time of the next retry at the mean interval.
    next_retry_times: [Option<Instant>; 2],
    demand: PartitionDemand,
}

/// The native client's state machine. `Token` is the caller's data for one call, returned on completion.
pub struct ClientCore<Token> {
    settings: ClientSettings,
    random: Random,
    client_id: u64,
    last_sequence: u64,
    clock: ClusterClock,
    feature_version: FeatureVersion,
    calls: CallTable<Token>,
    /// Empty until the first routes arrive.
    partitions: Vec<PartitionState>,
    /// Empty until the first members arrive.
    backups: Vec<KnownBackups>,
    referrals: Referrals,
    recent_reads: RecentReads,
    hot_slots: HotSlots,
    hedge_policy: HedgePolicy,
    hedge_schedule: HedgeSchedule,
    hint_schedule: HintSchedule,
    demand_schedule: DemandSchedule,
    typical_latency: TypicalLatency,
    links: Vec<Link>,
    /// The longest recent wait in the queue of a server with a backlog, and when it was observed.
    longest_queue: (Duration, Instant),
    /// The most unfinished calls since the last tick. That of a caller with a fixed concurrency is constant.
    peak_call_count: usize,
    caller_bound: CallerBound,
    is_rate_limited: bool,
    server_indexes: BTreeMap<Address, ServerIndex>,
    /// The servers that count as route sources, oldest first.
    subscriptions: Vec<ServerIndex>,
    dirty_servers: Vec<ServerIndex>,
    /// Dirty servers whose output is being batched until the given time.
    flush_timers: BinaryHeap<Reverse<(Instant, ServerIndex)>>,
    connections_to_close: Vec<ConnectionId>,
    retry_timers: BinaryHeap<Reverse<(Instant, Tag)>>,
    /// The abandoned calls that have no attempt in progress. They fail in the next turn.
    abandoned_calls: Vec<Tag>,
    fences: Fences,
    unsent_returns: Vec<UnsentReturn>,
    /// The slot and the version of each finished pop with a receipt, until its caller takes that.
    open_receipts: BTreeSet<(Slot, Version)>,
    reply_timeouts: ReplyTimeouts,
    /// Whether a route changed or a connection was lost since calls were last checked against both.
    needs_reroute: bool,
    next_tick_at: Instant,
    last_rotation_at: Instant,
    /// The most recent connection failure or retryable error, for the text of timeouts.
    last_obstacle: String,
    counters: ClientCounters,
}

impl<Token> ClientCore<Token> {
    /// Creates a client. `seed` determines the client id, so it must differ between all client instances.
    pub fn new(mut settings: ClientSettings, seed: u64) -> Self {
        settings.limit_timeouts();
        let mut random = Random::new(seed);
        let mut core = Self {
            client_id: random.draw_u64(),
            random,
            last_sequence: 0,
            clock: ClusterClock::default(),
            feature_version: FeatureVersion::V0,
            calls: CallTable::new(),
            partitions: Vec::new(),
            backups: Vec::new(),
            referrals: Referrals::default(),
            recent_reads: RecentReads::new(),
            hot_slots: HotSlots::new(),
            hedge_policy: HedgePolicy::new(),
            hedge_schedule: HedgeSchedule::default(),
            hint_schedule: HintSchedule::default(),
            demand_schedule: DemandSchedule::default(),
            typical_latency: TypicalLatency::default(),
            links: Vec::new(),
            longest_queue: Default::default(),
            peak_call_count: 0,
            caller_bound: CallerBound::default(),
            is_rate_limited: false,
            server_indexes: BTreeMap::new(),
            subscriptions: Vec::new(),
            dirty_servers: Vec::new(),
            flush_timers: BinaryHeap::new(),
            connections_to_close: Vec::new(),
            retry_timers: BinaryHeap::new(),
            abandoned_calls: Vec::new(),
            fences: Fences::default(),
            unsent_returns: Vec::new(),
            open_receipts: BTreeSet::new(),
            reply_timeouts: ReplyTimeouts::default(),
            needs_reroute: false,
            next_tick_at: Instant::ZERO,
            last_rotation_at: Instant::ZERO,
            last_obstacle: String::new(),
            counters: ClientCounters::default(),
            settings,
        };
        for address in core.settings.addresses.clone() {
            let server = core.intern_server(&address);
            core.links[server as usize].is_seed = true;
        }
        core
    }

    /// Accepts a call, or returns its token with [`CallError::NotApplied`] if a limit is exceeded. The
    /// call is sent in the next [`Self::finish_turn`], and completes exactly once.
    pub fn submit_call(
        &mut self,
        now: Instant,
        request: Request<'_>,
        token: Token,
    ) -> Result<(), (Token, CallError)> {
        self.submit_identified_call(now, request, token).map(drop)
    }

    /// Like [`Self::submit_call`], but also returns the envelope of a write whose partition has a route. With it, a
    /// later batch can name the call as its predecessor.
    pub fn submit_identified_call(
        &mut self,
        now: Instant,
        request: Request<'_>,
        token: Token,
    ) -> Result<Option<Envelope>, (Token, CallError)> {
        assert!(u32::from(request.slot) < rushkv_types::SLOT_COUNT, "slot {} is out of range", request.slot);
        let size = request.commands.len() + request.watches.as_bytes().len();
        if size > MAX_REQUEST_BYTES {
            return Err((token, CallError::NotApplied(Cause::TooLarge { size, limit: MAX_REQUEST_BYTES })));
        }
        if self.calls.get_call_count() >= self.settings.max_call_count
            || self.calls.get_request_bytes() + size > self.settings.max_request_bytes
        {
            return Err((token, CallError::NotApplied(Cause::QueueFull)));
        }
        self.caller_bound.record_submission(self.get_call_count() + 1, now);
        let reply_timeout = (self.settings.reply_timeout)
            .and_then(|timeout| request.reply_timeout.or(request.is_write.then_some(timeout)))
            .filter(|&timeout| timeout < Duration::MAX);
        let request = Request { reply_timeout, ..request };
        let is_fenced = self.is_fenced(request.slot, request.commands);
        let hash =
            (self.settings.shares_reads && !is_fenced).then(|| RecentReads::compute_hash(&request)).flatten();
        if let Some(index) = hash.and_then(|hash| self.find_shareable_read(now, &request, hash)) {
            self.counters.shared_count += 1;
            self.calls.share_call(index, token);
            return Ok(None);
        }
        let index = self.calls.insert_call(&request, now + self.settings.call_timeout, Owner::Caller(token));
        if is_fenced {
            self.hold_fenced_call(index);
        }
        self.next_tick_at = self.next_tick_at.min(now + timers::BUSY_TICK_INTERVAL);
        if is_fenced || self.calls.get_call(index).needs_primary || !self.try_backup_read(now, index) {
            self.route_call(index);
        }
        if let CallState { phase: Phase::Queued | Phase::Sent(_), server, .. } = *self.calls.get_call(index) {
            self.links[server as usize].load.detector.record_arrival(1);
            let partition_index = self.get_partition_index(request.slot);
            let partition = &mut self.partitions[partition_index];
            partition.demand.call_count += 1;
            self.links[partition.server as usize].demand.call_count += 1;
            self.peak_call_count = self.peak_call_count.max(self.calls.get_call_count());
        }
        if let Some(hash) = hash {
            self.recent_reads.record_read(hash, self.calls.get_tag(index));
        }
        Ok(self.calls.get_call(index).envelope)
    }

    /// Returns the number of unfinished calls.
    pub fn get_call_count(&self) -> usize {
        self.calls.get_caller_count()
    }

    /// Returns the cluster's partition count, or `None` until the first routes arrive.
    pub fn get_partition_count(&self) -> Option<u32> {
        (!self.partitions.is_empty()).then_some(self.partitions.len() as u32)
    }

    /// Returns the client address of the last known primary of `partition`.
    pub fn get_primary_address(&self, partition: u32) -> Option<&str> {
        let state = self.partitions.get(partition as usize).filter(|state| state.epoch > Epoch::NONE)?;
        Some(self.get_server_address(state.server))
    }

    /// Returns the address of a server that a [`CallReply`] named.
    pub fn get_server_address(&self, server: ServerIndex) -> &str {
        &self.links[server as usize].address
    }

    /// Returns the most recent connection failure or retryable error.
    pub fn get_last_obstacle(&self) -> &str {
        if self.last_obstacle.is_empty() { "no server has sent a route" } else { &self.last_obstacle }
    }

    /// Returns whether a server has refused the credentials, and none of those that push routes accepts them.
    pub fn are_credentials_refused(&self) -> bool {
        let mut links = self.subscriptions.iter().map(|&server| &self.links[server as usize]);
        links.clone().all(|link| link.state != LinkState::Ready)
            && links.any(|link| link.has_refused_credentials)
    }

    /// Returns the active feature version of the cluster, or the lower one while a switchover divides the partitions.
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.feature_version
    }

    /// Returns the counts of events.
    pub fn get_counters(&self) -> ClientCounters {
        self.counters
    }

    fn intern_server(&mut self, address: &str) -> ServerIndex {
        if let Some(&server) = self.server_indexes.get(address) {
            return server;
        }
        let server = self.links.len() as ServerIndex;
        self.links.push(Link::new(address));
        self.server_indexes.insert(address.to_owned(), server);
        server
    }

    fn mark_dirty(&mut self, server: ServerIndex) {
        if !std::mem::replace(&mut self.links[server as usize].is_dirty, true) {
            self.dirty_servers.push(server);
        }
    }

    fn get_partition_index(&self, slot: Slot) -> usize {
        get_partition(slot, self.partitions.len() as u32).to_index()
    }

    #[inline]
    fn get_submission_time(&self, call: &CallState) -> Instant {
        Instant::ZERO + (call.deadline - (Instant::ZERO + self.settings.call_timeout))
    }

    /// Sends or queues a call that has no attempt in progress, if its partition has a route.
    fn route_call(&mut self, index: CallIndex) {
        if self.calls.get_call(index).is_abandoned {
            self.calls.get_call_mut(index).phase = Phase::Unrouted;
            return self.abandoned_calls.push(self.calls.get_tag(index));
        }
        if self.calls.get_call(index).is_fenced && !self.release_fenced_call(index) {
            return;
        }
        let partition_index = self.get_partition_index(self.calls.get_call(index).slot);
        let call = self.calls.get_call_mut(index);
        let Some(partition) =
            self.partitions.get_mut(partition_index).filter(|state| state.epoch > Epoch::NONE)
        else {
            call.phase = Phase::Unrouted;
            return;
        };
        // The feature version has arrived before the first route.
        let needs_receipt = call.pop.is_some()
            && call.is_transaction
            && call.envelope.is_none()
            && self.feature_version >= FeatureVersion::V2;
        if call.is_write && call.envelope.is_none() {
            self.last_sequence += 1;
            call.envelope = Some(Envelope {
                client_id: self.client_id,
                session_slot: partition.session_slots.acquire_slot(index),
                sequence: self.last_sequence,
                expires_at: 0,
            });
        }
        let server = partition.server;
        (call.phase, call.server, call.route_epoch) = (Phase::Queued, server, partition.epoch);
        let (link, queue_position) = (&mut self.links[server as usize], call.get_queue_position());
        if needs_receipt {
            self.calls.request_receipt(index);
        }
        if link.queue.is_empty() && link.can_send() {
            self.encode_call(index);
        } else {
            link.queue.push(Reverse((queue_position, self.calls.get_tag(index))));
        }
        self.mark_dirty(server);
    }

    /// Appends a queued call to the output of its server.
    fn encode_call(&mut self, index: CallIndex) {
        let call = self.calls.get_call_mut(index);
        let may_set_expiry = !call.is_uncertain || (call.was_expired && call.is_fence);
        if let Some(envelope) = call.envelope.as_mut().filter(|_| may_set_expiry) {
            let expiry = call.deadline + self.settings.expiry_margin;
            let partition = &self.partitions[get_partition(call.slot, self.partitions.len() as u32)];
            let lifetime_ms = (self.settings.call_timeout + self.settings.expiry_margin).as_millis() as u64;
            envelope.expires_at = self
                .clock
                .estimate_wall_time(expiry, call.was_expired)
                .max(partition.time_floor.saturating_add(lifetime_ms));
            // The partition may have refused the expiry as too distant, because of a wrong clock or a long timeout.
            if call.was_expired && partition.time_floor > 0 {
                let max_expiry = partition.time_floor.saturating_add(native::MAX_ENVELOPE_LIFETIME_MS);
                envelope.expires_at = envelope.expires_at.min(max_expiry);
            }
        }
        let (server, read_mode) = (call.server, call.read_mode);
        let link = &self.links[server as usize];
        (call.phase, call.flush_count) = (Phase::Sent(link.generation), link.flush_count);
        // A blocked pop is no sign of a failure.
        if read_mode == ReadMode::Primary && call.pop.is_none() {
            let partition = get_partition(call.slot, self.partitions.len() as u32);
            self.hint_schedule.record_call(server, partition.to_index());
        }
        if call.envelope.is_some() {
            self.write_deadline(index, server);
        }
        self.write_attempt(index, server, read_mode);
    }

    #[inline]
    fn write_attempt(&mut self, index: CallIndex, server: ServerIndex, read_mode: ReadMode) {
        let (tag, call) = (self.calls.get_tag(index), self.calls.get_call(index));
        let link = &mut self.links[server as usize];
        link.sent_count += 1;
        link.window.record_call();
        if call.request.len() >= LARGE_CALL_BYTES {
            link.large_call_tag = Some(tag);
        }
        link.pacer.record_call(tag, !call.is_write && read_mode == ReadMode::Primary);
        let (watches, commands) = call.request.split_at(call.watch_bytes as usize);
        let frame = Call {
            read_mode,
            tag,
            envelope: call.envelope,
            is_resp3: call.is_resp3,
            is_transaction: call.is_transaction,
            watches: Watches::parse_watches(watches).expect("watches were valid at submission"),
            watch_version: call.watch_version,
            batch: call.batch,
            commands,
        };
        native::write_call(&mut link.output, &frame);
    }

    /// Ends the call's current attempt, and its hedge. `is_settled` states that the attempt cannot take effect any more.
    fn end_attempt(&mut self, index: CallIndex, is_settled: bool) {
        let call = self.calls.get_call_mut(index);
        if let Phase::Sent(generation) = call.phase {
            let link = &mut self.links[call.server as usize];
            link.sent_count -= u32::from(link.generation == generation);
            call.is_uncertain |= call.is_write && !is_settled;
        }
        (call.phase, call.read_mode) = (Phase::Unrouted, ReadMode::Primary);
        self.end_hedge(index);
        self.calls.renew_tag(index);
    }

    /// Starts the next attempt: at once if the route is newer than the last attempt's, else after a delay.
    fn retry_call(&mut self, now: Instant, index: CallIndex) {
        self.counters.retry_count += 1;
        let epoch = self.partitions[self.get_partition_index(self.calls.get_call(index).slot)].epoch;
        let call = self.calls.get_call_mut(index);
        if epoch > call.route_epoch {
            call.retry_count = 0;
            return self.route_call(index);
        }
        self.delay_call(now, index);
    }

    fn delay_call(&mut self, now: Instant, index: CallIndex) {
        let call = self.calls.get_call_mut(index);
        let delay = draw_backoff(call.retry_count, MAX_RETRY_DELAY, &mut self.random);
        call.retry_count += 1;
        call.phase = Phase::BackingOff;
        self.retry_timers.push(Reverse((now + delay, self.calls.get_tag(index))));
    }

    /// Repeats a call whose delay has ended, or delays it again if its partition still refuses other calls.
    fn resume_call(&mut self, now: Instant, index: CallIndex) {
        let interval =
            REFUSED_RETRY_INTERVAL.max(self.typical_latency.get_min_timeout().min(MAX_RETRY_DELAY));
        match self.get_next_retry_time(index) {
            Some(time) if *time - now > REFUSED_RETRY_BURST_DURATION => {
                return self.delay_call(now, index);
            }
            Some(time) => *time = now.max(*time) + interval,
            None => {}
        }
        self.route_call(index);
    }

    #[inline]
    fn get_next_retry_time(&mut self, index: CallIndex) -> &mut Option<Instant> {
        let call = self.calls.get_call(index);
        let partition_index = self.get_partition_index(call.slot);
        &mut self.partitions[partition_index].next_retry_times[usize::from(call.is_write)]
    }

    /// Removes a call that has no attempt in progress, frees its session slot, and reports its `result`.
    #[inline]
    fn complete_call(
        &mut self,
        index: CallIndex,
        mut result: CallResult<'_>,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        let call = self.calls.get_call(index);
        if call.pop.is_some() {
            result = self.finish_pop(index, result);
        } else if self.calls.is_return(index) {
            self.finish_return(index, &result);
        }
        let call = self.calls.get_call(index);
        let (partition_index, envelope) = (self.get_partition_index(call.slot), call.envelope);
        match self.calls.remove_call(index) {
            (Owner::Caller(token), sharing_tokens) => {
                for token in sharing_tokens {
                    // Only the first read has logged the deletion of an expired key, if any has.
                    complete(token, result.clone().map(|reply| CallReply { version: 0, ..reply }));
                }
                complete(token, result);
            }
            (Owner::Fence, _) if envelope.is_some_and(|envelope| self.finish_fence(envelope, &result)) => {
                return;
            }
            (Owner::Fence | Owner::Return, _) => {}
        }
        if let Some(envelope) = envelope {
            self.partitions[partition_index].session_slots.release_slot(envelope.session_slot);
        }
    }

    fn fail_call(
        &mut self,
        index: CallIndex,
        cause: Cause,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        self.end_attempt(index, false);
        let is_uncertain = self.calls.get_call(index).is_uncertain;
        if is_uncertain && self.calls.has_caller(index) {
            self.add_fence(index);
        }
        let error = if is_uncertain { CallError::Uncertain(cause) } else { CallError::NotApplied(cause) };
        self.complete_call(index, Err(error), complete);
    }
}

/// Returns a delay between half of and all of 1 ms × 2^`exponent`, where that bound is capped at `limit`.
fn draw_backoff(exponent: u32, limit: Duration, random: &mut Random) -> Duration {
    let bound = (1_000_000_u64 << exponent.min(20)).min(limit.as_nanos() as u64);
    Duration::from_nanos(random.draw_between(bound / 2, bound))
}
