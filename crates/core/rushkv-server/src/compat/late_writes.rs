//! Writes of stock clients that have waited so long that the client may have given up on them.
//!
//! The application has then usually repeated the write, and gone on. If the first attempt still took effect, it would undo
//! those later writes. ioredis sends a command again after `MOVED` or `TRYAGAIN` even if it has reported a timeout for it. So a
//! write is *late* from `late_write_timeout` after its arrival, and then:
//!
//! - It is refused with `TIMEDOUT` instead of an error that clients retry by themselves.
//! - It does not start if its client has ended its input. TCP does not show whether that client still reads.
//!
//! A blocking write is never late, because its client expects a long wait. [`super::undelivered_items`] has its rules, and
//! [`super::superseded_writes`] the one that needs no clock.
//!
//! A reset also ends the input, because a socket that was closed normally answers the first reply with one. The remaining
//! requests then run without replies. Each write counts its whole time since its arrival, and no blocking write starts.
//!
//! Native calls carry their own deadline, and are never late. The exception is a pop of the proxy, a transaction of one
//! blocking write. It gets `TRYAGAIN` instead of a late start, because only the proxy knows whether its client has left.
//! See [`crate::compat::abandoned_pops`] and `journal/late-writes.md`.

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use rushkv_replication::ClockStop;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, WallTime};

use crate::Server;
use crate::compat::superseded_writes::ORDER_STEP;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, Request, RequestHeader};
use crate::executor::waiting::Wait;
use crate::frontend::connection::{Barrier, Connection};

/// A shorter gap between two clock readings is not counted as a freeze.
pub(crate) const MIN_FREEZE_DURATION: Duration = Duration::from_millis(200);
/// A longer step of the wall clock counts as this, so that repeated steps by years overflow no time.
const MAX_STOP_DURATION: Duration = Duration::from_secs(3_600);
/// A server that has input in every turn has read the backlog of a freeze after this time and this many turns.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(250);
const MAX_BACKLOG_TURN_COUNT: u32 = 8;

/// A freeze whose input may still be in the sockets.
#[derive(Clone, Copy)]
struct Freeze {
    started_at: Instant,
    ended_at: Instant,
    /// The number of turns that have ended since.
    turn_count: u32,
}

/// Estimates when input arrived. Input that is read after a freeze of the process counts from the start of that freeze.
///
/// Its times are *adjusted*: they include the forward steps of the wall clock, which may be stops of the monotonic one,
/// and the stops that peers or the manager have shown.
pub(crate) struct ArrivalClock {
    stopped_duration: Duration,
    /// When the latest stop was first counted, and its part of `stopped_duration`.
    latest_stop: (Instant, Duration),
    /// The latest reading of the monotonic clock that came with one of the wall clock.
    readings: Option<(Instant, WallTime)>,
    /// The latest clock reading, or between two turns the time at which the next one is due.
    due_at: Instant,
    freeze: Option<Freeze>,
    /// From the start of the latest freeze to the last turn that has counted it.
    latest_freeze: Range<Instant>,
    has_input_in_turn: bool,
    /// The first readings of the previous turn and of the current one. A poll has preceded each.
    previous_turn_at: Instant,
    turn_started_at: Option<Instant>,
}

impl Default for ArrivalClock {
    fn default() -> Self {
        Self {
            stopped_duration: Duration::ZERO,
            latest_stop: (Instant::ZERO, Duration::ZERO),
            readings: None,
            due_at: Instant::NEVER,
            freeze: None,
            latest_freeze: Range::default(),
            has_input_in_turn: false,
            previous_turn_at: Instant::ZERO,
            turn_started_at: None,
        }
    }
}

impl ArrivalClock {
    /// Returns the adjusted time of `now`, a current reading of the monotonic clock.
    #[inline]
    pub(crate) fn adjust_time(&self, now: Instant) -> Instant {
        now + self.stopped_duration
    }

    /// Records a reading of both clocks.
    #[inline]
    pub(crate) fn record_readings(&mut self, now: Instant, wall_time: WallTime) {
        if let Some((previous, previous_wall_time)) = self.readings.replace((now, wall_time)) {
            let wall_duration = Duration::from_millis(wall_time.saturating_sub(previous_wall_time));
            let step = wall_duration.saturating_sub(now - previous);
            if step >= MIN_FREEZE_DURATION {
                self.latest_stop = (now, step.min(MAX_STOP_DURATION));
                self.stopped_duration += self.latest_stop.1;
            }
        }
        self.record_reading(now);
    }

    /// Counts the part of `stop` that neither the wall clock nor an earlier frame has shown.
    pub(crate) fn record_stop(&mut self, stop: ClockStop, now: Instant) {
        if stop.duration < MIN_FREEZE_DURATION {
            return;
        }
        let (counted_at, counted_duration) = &mut self.latest_stop;
        if *counted_at < stop.earliest_start {
            (*counted_at, *counted_duration) = (now, Duration::ZERO);
        }
        let added_duration = stop.duration.min(MAX_STOP_DURATION).saturating_sub(*counted_duration);
        *counted_duration += added_duration;
        self.stopped_duration += added_duration;
        self.record_reading(now);
    }

    #[inline]
    fn record_reading(&mut self, now: Instant) {
        let now = self.adjust_time(now);
        self.turn_started_at.get_or_insert(now);
        let started_at = std::mem::replace(&mut self.due_at, now);
        if now - started_at >= MIN_FREEZE_DURATION
            && self.freeze.is_none_or(|freeze| now - started_at > freeze.ended_at - freeze.started_at)
        {
            self.freeze = Some(Freeze { started_at, ended_at: now, turn_count: 0 });
        }
    }

    /// Records that a connection or its input is being processed, and returns the adjusted time of its estimated arrival.
    #[inline]
    pub(crate) fn record_input(&mut self, now: Instant) -> Instant {
        self.record_reading(now);
        self.has_input_in_turn = true;
        self.freeze.map_or(self.adjust_time(now), |freeze| freeze.started_at)
    }

    /// Returns for how long input has waited at `now`, if the driver has known of it since `known_at`.
    fn estimate_age(&self, known_at: Instant, now: Instant) -> Duration {
        let known_at = self.adjust_time(known_at);
        let arrived_at = match self.freeze {
            Some(freeze) => freeze.started_at,
            None if self.latest_freeze.contains(&known_at) => self.latest_freeze.start,
            None => known_at,
        };
        self.adjust_time(now) - arrived_at.min(known_at)
    }

    /// Ends a turn at `now`, and returns the deadline of the next one, which is at most `deadline`.
    pub(crate) fn finish_turn(&mut self, now: Instant, deadline: Instant) -> Instant {
        self.record_reading(now);
        let adjusted_now = self.adjust_time(now);
        self.previous_turn_at = self.turn_started_at.take().unwrap_or(adjusted_now);
        let has_input = std::mem::take(&mut self.has_input_in_turn);
        self.freeze.take_if(|freeze| {
            self.latest_freeze = freeze.started_at..adjusted_now;
            freeze.turn_count += 1;
            // The first turn may have polled its sockets before the freeze.
            let is_drained = freeze.turn_count > 1 && !has_input;
            is_drained
                || freeze.turn_count > MAX_BACKLOG_TURN_COUNT
                    && adjusted_now - freeze.ended_at >= MAX_BACKLOG_DURATION
        });
        let deadline = if self.freeze.is_some() { now } else { deadline };
        self.due_at = self.adjust_time(deadline.max(now));
        deadline
    }
}

/// The values of [`RequestHeader::start_deadline`], [`RequestHeader::reset_deadline`] and [`Origin::late_at`].
pub(crate) struct LateTimes {
    pub start_deadline: Instant,
    pub reset_deadline: Instant,
    pub late_at: Instant,
}

impl Server {
    /// Returns the times for the request that is being parsed.
    #[inline]
    pub(crate) fn compute_late_times(&self, submission: &Submission<'_>) -> LateTimes {
        let Submission { origin, operation, commands, .. } = *submission;
        let is_write = operation == Operation::Clear || commands.iter().any(|command| command.is_write());
        let is_native = matches!(origin.destination, Destination::Tag(_) | Destination::Peer(_));
        let is_proxy_pop = || {
            matches!(operation, Operation::Transaction(_))
                && matches!(commands, [command] if command.get_blocking_condition().is_some())
        };
        let can_be_abandoned = is_write && (origin.is_ordered() || (is_native && is_proxy_pop()));
        if !can_be_abandoned {
            return LateTimes {
                start_deadline: Instant::NEVER,
                reset_deadline: Instant::NEVER,
                late_at: Instant::NEVER,
            };
        }
        let remaining_duration =
            self.settings.late_write_timeout.saturating_sub(self.get_input_age(origin.connection));
        let deadline = self.arrival_clock.adjust_time(self.now) + remaining_duration;
        let can_block = operation == Operation::Command && commands[0].get_blocking_condition().is_some();
        let (reset_deadline, late_at) = match can_block || is_native {
            true => (Instant::ZERO, Instant::NEVER),
            false => (deadline.min(self.input_arrived_at + self.settings.late_write_timeout), deadline),
        };
        LateTimes { start_deadline: deadline, reset_deadline, late_at }
    }

    /// Returns whether the command that is being parsed is late, and the input of the connection `id` has ended or may have.
    pub(crate) fn is_command_abandoned(&self, id: ConnectionId) -> bool {
        self.get_input_age(id) >= self.settings.late_write_timeout
            && (self.arrival_clock.freeze.is_some()
                || self.clients.has_input_ended(id)
                || self.superseded_writes.find_end_time(id).is_some())
    }

    /// Returns the age of the request of the connection `id` that is being parsed. It is at least that of the end of its input.
    #[inline]
    fn get_input_age(&self, id: ConnectionId) -> Duration {
        self.input_age.max(self.superseded_writes.get_end_age(id))
    }

    /// Records that the end of the input of the connection `id` has arrived, possibly while that waited to be accepted.
    pub(crate) fn record_input_end(&mut self, host: &dyn Host, id: ConnectionId) {
        let backlog_start =
            host.get_accept_backlog_start().filter(|_| self.clients.get_connection(id).is_none());
        let age = self.arrival_clock.estimate_age(backlog_start.unwrap_or(self.now), self.now);
        // A freeze may have begun at any time of the sleep before this turn.
        let max_age = age.max(self.arrival_clock.adjust_time(self.now) - self.arrival_clock.previous_turn_at);
        // The earlier writes of the connection have arrived up to the start of its wait.
        let wait_start = (self.clients.get_connection(id).and_then(Connection::find_admission_wait_start))
            .map(|time| time + ORDER_STEP);
        let max_age = max_age.max(wait_start.map_or(Duration::ZERO, |time| self.now - time));
        self.superseded_writes.record_input_end(id, backlog_start.or(wait_start), (age, max_age), self.now);
    }

    /// Returns whether the request of `origin` must get no error that clients retry by themselves.
    pub(crate) fn is_late(&self, host: &mut dyn Host, origin: Origin) -> bool {
        self.arrival_clock.adjust_time(host.read_clock()) >= origin.late_at
    }

    /// Decides whether a write may start after its `reset_deadline`. If not, returns the reason to wait, or `None` after a refusal.
    #[cold]
    pub(crate) fn check_late_write(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
    ) -> ControlFlow<Option<Wait>> {
        let connection =
            self.clients.get_connection(header.origin.connection).expect("a request has a connection");
        if connection.is_reset {
            return self.drop_reset_write(host, header);
        }
        if connection.is_native {
            return self.check_proxy_pop(host, header);
        }
        if request.can_block() && !header.has_long_work() {
            return self.check_blocking_write(host, header);
        }
        // A closed socket answers output with a reset, so a client that applies backpressure is still reading.
        let is_reading = connection.is_write_blocked
            || connection.unblocked_at.is_some_and(|time| {
                self.arrival_clock.adjust_time(self.now) - time < self.settings.late_write_timeout
            });
        // A long request starts with its first attempt after the queue.
        if header.has_long_work()
            || is_reading
            || self.arrival_clock.adjust_time(self.now) < header.start_deadline
        {
            Continue(())
        } else if self.reply_timeouts.has_timed_out(&self.clients, header.origin.connection) {
            // Its commit could coincide with the timeout of its library.
            let reason = "was not reached within --reply-timeout";
            self.refuse_request(host, header.origin, header.partition, reason);
            Break(None)
        } else if connection.has_input_ended
            || self.superseded_writes.find_end_time(header.origin.connection).is_some()
        {
            host.count_event("server_abandoned_write_refused");
            self.refuse_request(
                host,
                Origin { late_at: header.start_deadline, ..header.origin },
                header.partition,
                "was not ready before the input ended",
            );
            Break(None)
        } else if self.arrival_clock.freeze.is_some() {
            // The end of the input may still be in the socket.
            Break(Some(Wait::Route(header.partition)))
        } else {
            Continue(())
        }
    }

    /// The fence of all origins: refuses the write `request` if its client may have given up on it and gone on, or it follows a
    /// blocking command that the end of the input has interrupted. Returns whether it did. See `journal/write-fence.md`.
    #[inline]
    pub(crate) fn refuse_abandoned_write(&mut self, host: &mut dyn Host, request: &Request<'_>) -> bool {
        let RequestHeader { origin, partition, .. } = request.header;
        if request.header.has_long_work() {
            return false;
        }
        let reason = if self.is_flush_dropped(&request.header) {
            "has no confirmation that the client still expects the flush"
        } else if self.arrival_clock.adjust_time(self.now) >= request.header.write_deadline {
            self.report_connection_time(origin.connection);
            "has reached the write after the deadline of its client"
        } else if !origin.is_ordered() {
            return false;
        } else if self.superseded_writes.is_superseded(request) {
            "may have executed a later write of the key since the input ended"
        } else {
            match self.clients.get_connection(origin.connection) {
                Some(connection) if connection.refuses_writes => {
                    "has ended an earlier blocking command, because the input ended"
                }
                Some(connection) if self.exceeds_pipeline_timeout(connection, request) => {
                    "was not reached before go-redis would repeat the pipeline (see --reply-timeout)"
                }
                _ => return false,
            }
        };
        host.count_event("server_abandoned_write_refused");
        // A native client repeats the write if its caller still waits.
        let late_at = if origin.is_ordered() { Instant::ZERO } else { Instant::NEVER };
        self.refuse_request(host, Origin { late_at, ..origin }, partition, reason);
        true
    }

    /// Drops a write of a reset connection, and the input behind it.
    fn drop_reset_write(&mut self, host: &mut dyn Host, header: &RequestHeader) -> ControlFlow<Option<Wait>> {
        host.count_event("server_abandoned_write_refused");
        self.send_error(host, header.origin, "TIMEDOUT the connection was reset");
        let connection = self.clients.modify_connection(header.origin.connection);
        connection.expect("a request has a connection").barrier = Barrier::Closing;
        Break(None)
    }

    /// Returns the error code for a request of `origin` that has had no effect, in place of `retryable_code`.
    pub(crate) fn choose_error_code(
        &self,
        host: &mut dyn Host,
        origin: Origin,
        retryable_code: &'static str,
    ) -> &'static str {
        if !self.is_late(host, origin) {
            return retryable_code;
        }
        host.count_event("server_late_write_refused");
        "TIMEDOUT"
    }

    /// Lets the requests that the connection `id` has sent finish, and closes it after their replies.
    pub(crate) fn handle_input_end(&mut self, host: &mut dyn Host, id: ConnectionId) {
        // The end carries an acknowledgment, which the reset that answers any further reply would hide.
        self.check_deliveries(host, id);
        match self.clients.modify_connection(id) {
            Some(connection) if !connection.is_native => connection.has_input_ended = true,
            _ => self.clients.close_connection(host, id),
        }
    }
}
