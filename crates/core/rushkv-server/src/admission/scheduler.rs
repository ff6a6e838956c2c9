//! Decides which connection executes next, for how long, and which of its requests are shed.
//!
//! A connection executes in *rounds*. Without competition, its round starts when its input arrives. Otherwise it waits in a
//! [`FairQueue`], or for the limits of its user. See [`rushkv_admission`] for the rules.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use rushkv_admission::tuning::{
    LOAD_REPORT_INTERVAL, MAX_QUEUE_DELAY, STANDING_TURN_COUNT, STORAGE_BACKLOG_CALL_COUNT,
    THROTTLE_RESOLUTION,
};
use rushkv_admission::{Capacity, FairQueue, InputQueue, ServiceRate, Surges, VirtualTime};
use rushkv_resp::native::{self, Load};
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, FeatureVersion, Instant};

use super::user_accounts::{UserAccounts, get_account_index};
use crate::frontend::connection::{Connection, Identity};
use crate::{Server, User};

/// The size of the replies of reads after which a round ends, if other connections wait.
const REPLY_BYTES_PER_ROUND: usize = 64 << 10;
/// The bytes of requests and replies that cost as much as one request. A measured time would include the preemptions of the process.
const REQUEST_COST_BYTES: usize = 256;
/// The factor for the cost of the connections with an excess demand, which together get a seventh as much as their user's others.
const EXCESS_COST_FACTOR: usize = 7;
/// The least size of the rounds of a RESP connection that sheds, whose replies then need fewer writes.
const MIN_SHEDDING_ROUND_SIZE: usize = 36;
/// An excess connection that waits for the event loop is read at this interval, so that each read returns many requests.
const READ_INTERVAL: Duration = Duration::from_millis(8);

/// For this long after a promotion, connections bring the backlog and the requests of the former primary.
const TAKEOVER_DURATION: Duration = Duration::from_secs(1);

/// What the backlog of a connection waits for, apart from its own limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Position {
    #[default]
    None,
    FairQueue,
    /// The limits of its user.
    Throttled,
    /// Nothing. Its next round precedes the throttled connections.
    Released,
}

/// The scheduler's state of one connection.
#[derive(Default)]
pub(crate) struct ConnectionSchedule {
    pub input: InputQueue,
    position: Position,
    finish_time: VirtualTime,
    /// The group in which the connection has joined the [`FairQueue`].
    group_index: usize,
    load_reported_at: Instant,
    /// Whether a round has executed requests since the last flush, and the number of such turns during the current backlog.
    was_served: bool,
    served_turn_count: u32,
    /// Whether the connection has been read since its last flush, and the end of its pause after that.
    was_read: bool,
    next_read_at: Instant,
    /// The first and the last of the latest reads, if each has left input in the socket.
    full_read_times: Option<(Instant, Instant)>,
}

impl ConnectionSchedule {
    #[inline]
    pub(crate) fn record_read(&mut self, is_full: bool, now: Instant) {
        self.was_read = true;
        self.full_read_times = is_full.then(|| (self.full_read_times.map_or(now, |(first, _)| first), now));
    }

    /// Returns the group of the connection in the [`FairQueue`]. The excess connections of a user form their own, so any number of
    /// them take no more from the others than one does.
    #[inline]
    fn get_group_index(&self, identity: Identity, now: Instant) -> usize {
        2 * get_account_index(identity) + usize::from(self.input.is_excess(now))
    }

    /// Returns whether input has waited in the connection or in its socket for a whole [`LOAD_REPORT_INTERVAL`], and would not have with
    /// fewer calls in progress.
    #[inline]
    fn has_standing_backlog(&self, now: Instant) -> bool {
        let min_duration = match self.served_turn_count {
            _ if self.position != Position::FairQueue => LOAD_REPORT_INTERVAL,
            0 => Duration::MAX,
            1..STANDING_TURN_COUNT => MAX_QUEUE_DELAY,
            _ => LOAD_REPORT_INTERVAL,
        };
        self.input.get_backlog_duration(now) >= min_duration
            || (self.full_read_times).is_some_and(|(first, last)| {
                last - first >= LOAD_REPORT_INTERVAL && last > self.load_reported_at
            })
    }
}

/// The limits of one round.
pub(crate) struct Round {
    pub max_request_count: usize,
    /// The limit of the turn's reply bytes.
    pub max_reply_bytes: usize,
    /// The offsets in the input at which a request is shed. Those count toward neither limit.
    pub refused_offsets: Range<usize>,
    /// The number of requests that have not been shed.
    pub request_count: usize,
    pub shed_bytes: usize,
    /// The turn's reply bytes at the start.
    start_reply_bytes: usize,
}

/// The scheduler's state of the whole server.
pub(crate) struct Scheduler {
    queue: FairQueue,
    pub accounts: UserAccounts,
    /// The accounts that may have throttled connections.
    throttled_accounts: BTreeSet<usize>,
    /// The connections whose next read is delayed, in the order of the times until which it is.
    delayed_reads: VecDeque<(Instant, ConnectionId)>,
    pub surges: Surges,
    service_rate: ServiceRate,
    takeover_ends_at: Instant,
    /// Whether the current round has executed a read of a key.
    pub has_read: bool,
    /// Whether the feature version permits load reports.
    reports_load: bool,
    is_storage_busy: bool,
}

impl Scheduler {
    pub(crate) fn new(users: &[User]) -> Self {
        Self {
            queue: FairQueue::default(),
            accounts: UserAccounts::new(users),
            throttled_accounts: BTreeSet::new(),
            delayed_reads: VecDeque::new(),
            surges: Surges::default(),
            service_rate: ServiceRate::default(),
            takeover_ends_at: Instant::ZERO,
            has_read: false,
            reports_load: false,
            is_storage_busy: false,
        }
    }

    /// See [`UserAccounts::replace_users`].
    pub(crate) fn replace_users(&mut self, users: &[User]) {
        self.accounts.replace_users(users);
        self.throttled_accounts = (0..self.accounts.0.len()).collect();
    }

    pub(crate) fn record_promotion(&mut self, now: Instant) {
        self.takeover_ends_at = now + TAKEOVER_DURATION;
    }

    /// Returns whether a connection waits for nothing but the event loop.
    #[inline]
    pub(crate) fn has_scheduled(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(crate) fn has_throttled(&self) -> bool {
        !self.throttled_accounts.is_empty()
    }

    /// Queues the connection `id`, which has a backlog that it can execute, unless it is waiting already.
    #[inline]
    pub(crate) fn schedule_connection(
        &mut self,
        id: ConnectionId,
        connection: &mut Connection,
        now: Instant,
    ) {
        let schedule = &mut connection.schedule;
        if schedule.position == Position::None {
            schedule.position = Position::FairQueue;
            schedule.group_index = schedule.get_group_index(connection.identity, now);
            let input_bytes = connection.input.len() - connection.input_offset;
            self.queue.push_connection(id, schedule.group_index, schedule.finish_time, input_bytes);
        }
    }

    /// Returns whether the RESP connection `id` should not be read for now, because it waits for the event loop anyway.
    #[inline]
    pub(crate) fn delays_read(
        &mut self,
        id: ConnectionId,
        schedule: &mut ConnectionSchedule,
        now: Instant,
    ) -> bool {
        let is_waiting = schedule.position == Position::FairQueue
            && schedule.input.is_excess(now)
            && schedule.input.get_backlog_duration(now) >= READ_INTERVAL;
        if std::mem::take(&mut schedule.was_read)
            && is_waiting
            && !schedule.input.has_unread_input()
            && now >= schedule.next_read_at
        {
            schedule.next_read_at = now + READ_INTERVAL;
            self.delayed_reads.push_back((schedule.next_read_at, id));
        }
        is_waiting && now < schedule.next_read_at
    }

    /// Removes a connection whose next read is due at `now`. It needs a flush.
    #[inline]
    pub(crate) fn pop_due_read(&mut self, now: Instant) -> Option<ConnectionId> {
        self.delayed_reads.pop_front_if(|(time, _)| *time <= now).map(|(_, id)| id)
    }

    /// Appends a load report to the output of a native `connection` that has a standing backlog.
    #[inline]
    pub(crate) fn report_load(&self, connection: &mut Connection, now: Instant) {
        let schedule = &mut connection.schedule;
        schedule.served_turn_count =
            schedule.served_turn_count.saturating_add(std::mem::take(&mut schedule.was_served).into());
        let has_backlog = schedule.has_standing_backlog(now)
            || (self.is_storage_busy && connection.parked_count >= STORAGE_BACKLOG_CALL_COUNT);
        if has_backlog
            && self.reports_load
            && !connection.is_write_blocked
            && now - schedule.load_reported_at >= LOAD_REPORT_INTERVAL
        {
            schedule.load_reported_at = now;
            let is_degraded = self.get_capacity(schedule) == Capacity::Degraded;
            let is_rate_limited = self.accounts.0[get_account_index(connection.identity)].is_rate_limited();
            native::write_load(
                connection.output.get_unordered_buffer(),
                Load { has_backlog, is_degraded, is_rate_limited },
            );
        }
    }

    /// Tells the native client of `connection` if its user has a rate limit.
    pub(crate) fn report_rate_limit(&mut self, connection: &mut Connection) {
        if self.reports_load && self.accounts.get_account(connection.identity).is_rate_limited() {
            native::write_load(
                connection.output.get_unordered_buffer(),
                Load { is_rate_limited: true, ..Load::default() },
            );
        }
    }

    /// A limit of the user is no fault of the server.
    fn get_capacity(&self, schedule: &ConnectionSchedule) -> Capacity {
        if schedule.position == Position::Throttled {
            Capacity::Normal
        } else {
            self.service_rate.get_capacity()
        }
    }
}

impl Server {
    /// Starts a round of the connection `id`. If its user is at a limit, that can only shed.
    #[inline]
    pub(crate) fn begin_round(&mut self, id: ConnectionId) -> Option<Round> {
        let (connection, scheduler) = self.clients.get_scheduled_connection(id)?;
        let (schedule, account) =
            (&mut connection.schedule, scheduler.accounts.get_account(connection.identity));
        match schedule.position {
            Position::Released => schedule.position = Position::None,
            Position::None if self.now < account.ready_at || !account.throttled_connections.is_empty() => {
                schedule.position = Position::Throttled;
                account.throttled_connections.push_back(id);
                account.throttle_count += 1;
                scheduler.throttled_accounts.insert(get_account_index(connection.identity));
            }
            _ => {}
        }
        let is_throttled = schedule.position == Position::Throttled;
        let is_shedding = !connection.is_native && schedule.input.is_shedding(self.now);
        let min_request_count = if is_shedding { MIN_SHEDDING_ROUND_SIZE } else { 0 };
        let (max_request_count, max_reply_bytes) =
            match scheduler.has_scheduled() || scheduler.has_throttled() {
                _ if is_throttled => (0, 0),
                true => (
                    scheduler.queue.get_round_size().max(min_request_count),
                    self.turn.reply_bytes + REPLY_BYTES_PER_ROUND,
                ),
                false => (usize::MAX, usize::MAX),
            };
        scheduler.has_read = false;
        // A native client sheds its own calls.
        let mut refused_offsets = 0..0;
        if !connection.is_native {
            let is_taking_over = self.now < scheduler.takeover_ends_at;
            refused_offsets =
                schedule.input.find_refused_input(id, &mut scheduler.surges, is_taking_over, self.now);
            if is_throttled
                && connection.resend_risk.has_write()
                && self.reply_timeouts.has_timed_out(&self.clients, id)
            {
                refused_offsets = 0..usize::MAX;
            }
        }
        Some(Round {
            max_request_count,
            max_reply_bytes,
            refused_offsets,
            request_count: 0,
            shed_bytes: 0,
            start_reply_bytes: self.turn.reply_bytes,
        })
    }

    /// Ends the `round` of the connection `id`, which has consumed `byte_count` bytes. `backlog_bytes` is the rest of its input, if
    /// that may hold complete requests.
    #[inline]
    pub(crate) fn end_round(
        &mut self,
        id: ConnectionId,
        round: &Round,
        byte_count: usize,
        backlog_bytes: Option<usize>,
    ) {
        let Some((connection, scheduler)) = self.clients.get_scheduled_connection(id) else { return };
        let schedule = &mut connection.schedule;
        if scheduler.has_scheduled() {
            let transferred_bytes =
                byte_count - round.shed_bytes + self.turn.reply_bytes - round.start_reply_bytes;
            let factor = if schedule.input.is_excess(self.now) { EXCESS_COST_FACTOR } else { 1 };
            let cost = factor * (round.request_count * REQUEST_COST_BYTES + transferred_bytes);
            let group_index = schedule.get_group_index(connection.identity, self.now);
            schedule.finish_time = scheduler.queue.finish_round(group_index, cost as u64);
        }
        match backlog_bytes {
            Some(backlog_bytes) => {
                schedule.was_served |= byte_count > 0;
                schedule.input.record_execution(byte_count, scheduler.has_read);
                schedule.input.record_input(backlog_bytes, self.now);
            }
            None => {
                (schedule.was_served, schedule.served_turn_count) = (false, 0);
                schedule.input.end_backlog();
            }
        }
    }

    /// Gives each woken request and each connection with a backlog its share, until the turn's budget ends.
    pub(crate) fn run_scheduled_connections(&mut self, host: &mut dyn Host) {
        self.resume_woken_share(host);
        if self.clients.scheduler.has_throttled() {
            self.release_throttled_connections(host);
        }
        while self.has_turn_budget()
            && let Some(id) = self.clients.scheduler.queue.pop_connection()
        {
            if !self.defer_excess_connection(id) {
                self.run_round(host, id, Position::None);
            }
        }
        while self.waiting.has_woken() && self.has_turn_budget() {
            self.resume_woken_request(host);
        }
        let is_storage_busy = self.store.is_write_throttled() || self.waiting.has_pending_load();
        let scheduler = &mut self.clients.scheduler;
        scheduler.service_rate.record_total(self.counters.commands, self.now);
        scheduler.reports_load = self.replicator.get_feature_version() >= FeatureVersion::V1;
        scheduler.is_storage_busy = is_storage_busy;
    }

    /// Queues the connection `id` again if its demand has become excess while it was queued, and returns whether it did. At the start
    /// of a surge, the others would otherwise wait for a round of each such connection.
    #[inline]
    fn defer_excess_connection(&mut self, id: ConnectionId) -> bool {
        let Some((connection, scheduler)) = self.clients.get_scheduled_connection(id) else { return false };
        let schedule = &mut connection.schedule;
        let group_index = schedule.get_group_index(connection.identity, self.now);
        let is_deferred = group_index > schedule.group_index && schedule.input.is_excess(self.now);
        if is_deferred {
            let cost = EXCESS_COST_FACTOR * REQUEST_COST_BYTES;
            schedule.finish_time = scheduler.queue.finish_round(group_index, cost as u64);
            schedule.position = Position::None;
            scheduler.schedule_connection(id, connection, self.now);
        }
        is_deferred
    }

    fn run_round(&mut self, host: &mut dyn Host, id: ConnectionId, position: Position) {
        let Some((connection, _)) = self.clients.get_scheduled_connection(id) else { return };
        connection.schedule.position = position;
        self.execute_buffered_input(host, id);
        self.clients.schedule_connection(id, self.now);
    }

    /// Gives a round to the throttled connections whose users are below their limits again, within half of the turn's budget.
    fn release_throttled_connections(&mut self, host: &mut dyn Host) {
        let start = self.turn;
        for index in self.clients.scheduler.throttled_accounts.clone() {
            let mut min_margin = THROTTLE_RESOLUTION;
            while let Some(account) = self.clients.scheduler.accounts.0.get_mut(index)
                && self.now >= account.ready_at + std::mem::take(&mut min_margin)
                && let Some(&id) = account.throttled_connections.front()
                && self.has_turn_budget()
                && self.has_half_budget(start)
            {
                self.clients.scheduler.accounts.0[index].throttled_connections.pop_front();
                self.run_round(host, id, Position::Released);
            }
        }
        let Scheduler { accounts, throttled_accounts, .. } = &mut self.clients.scheduler;
        throttled_accounts.retain(|&index| !accounts.0[index].throttled_connections.is_empty());
    }

    /// Lets each throttled connection shed its input or report its load, however long it waits for its next round.
    pub(crate) fn sweep_throttled_connections(&mut self, host: &mut dyn Host) {
        let Scheduler { accounts, throttled_accounts, .. } = &self.clients.scheduler;
        let ids: Vec<_> = throttled_accounts
            .iter()
            .flat_map(|&index| &accounts.0[index].throttled_connections)
            .copied()
            .collect();
        ids.into_iter().for_each(|id| self.run_round(host, id, Position::Throttled));
    }

    /// Returns the time at which a throttled connection may continue.
    pub(crate) fn get_throttle_deadline(&self) -> Instant {
        let Scheduler { accounts, throttled_accounts, .. } = &self.clients.scheduler;
        let deadlines =
            throttled_accounts.iter().map(|&index| accounts.0[index].ready_at + THROTTLE_RESOLUTION);
        deadlines.min().unwrap_or(Instant::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_the_first_round_is_no_standing_backlog() {
        let mut schedule =
            ConnectionSchedule { position: Position::FairQueue, ..ConnectionSchedule::default() };
        schedule.input.record_input(100, Instant::ZERO);
        for (turn_count, time_ms, expected) in
            [(0, 500, false), (1, 10, false), (1, 20, true), (2, 4, false), (2, 5, true)]
        {
            schedule.served_turn_count = turn_count;
            let is_standing = schedule.has_standing_backlog(Instant::ZERO + Duration::from_millis(time_ms));
            assert_eq!(is_standing, expected, "{turn_count} turns in {time_ms} ms");
        }
    }
}
