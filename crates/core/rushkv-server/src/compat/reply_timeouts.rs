//! Answers a pipeline with a write before its library times out and sends it again.
//!
//! The connection of such a pipeline never waits for longer than `reply_timeout` for its next reply, whatever the cause. Its
//! waiting requests are then *overdue*, and get an error. Each reply restarts the timeout, so a pipeline that advances has no
//! limit. Blocking commands are exempt.
//!
//! A write that is answered with `UNCERTAIN` is in the log, so later writes follow it. [`crate::executor::uncertain_writes`] orders
//! later reads. See `journal/reply-timeout.md`.

use rushkv_client::MIN_REPLY_TIMEOUT;
use rushkv_resp::native::Envelope;
use rushkv_session::repeats_slow_bulk_load;
use rushkv_types::driver::{ConnectionId, Host};
use rushkv_types::{Duration, Instant, PartitionId, Version};

use crate::Server;
use crate::compat::late_writes::MIN_FREEZE_DURATION;
use crate::executor::execution::Submission;
use crate::executor::request::{Operation, Origin, Request};
use crate::frontend::clients::Clients;
use crate::frontend::connection::Connection;
use crate::frontend::local::CommandResult;

/// The starts of the reply timeout of one connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReplyTimes {
    /// The latest output, or else the arrival of the first unanswered request. `None` without such a request.
    replied_at: Option<Instant>,
    /// The latest output that did not start with an error. The requests behind a failed one get no further timeout.
    succeeded_at: Instant,
    /// The first flush since the connection last had no unanswered request.
    started_at: Option<Instant>,
}

impl ReplyTimes {
    #[inline]
    pub(crate) fn record_flush(&mut self, has_unanswered_request: bool, now: Instant) {
        self.replied_at = has_unanswered_request.then(|| self.replied_at.unwrap_or(now));
        self.started_at = has_unanswered_request.then(|| self.started_at.unwrap_or(now));
    }

    #[inline]
    pub(crate) fn record_output(&mut self, bytes: &[u8], now: Instant) {
        self.replied_at = Some(now);
        if !bytes.starts_with(b"-") {
            self.succeeded_at = now;
        }
    }
}

/// The state of the reply timeout, as of the latest sweep.
#[derive(Default)]
pub(crate) struct ReplyTimeouts {
    swept_at: Instant,
    /// The end of the latest freeze of this server.
    resumed_at: Instant,
    /// The times that are `reply_timeout` and [`MIN_REPLY_TIMEOUT`] ago. They stand still for the latter after a freeze, so that
    /// the backups can answer.
    timeout_start: Instant,
    min_timeout_start: Instant,
}

impl ReplyTimeouts {
    /// Returns whether the request of `origin`, which has to wait and is no blocking command, must get an error now.
    #[inline]
    pub(crate) fn is_overdue(&self, clients: &Clients, origin: Origin, received_at: Instant) -> bool {
        received_at < self.min_timeout_start
            && clients.risks_resend(origin, self.swept_at)
            && clients.get_reply_times(origin.connection).is_some_and(|times| {
                times.succeeded_at.max(received_at) < self.timeout_start
                    || self.has_timed_out(clients, origin.connection)
            })
    }

    /// Returns whether the client of the connection `id` has waited for `reply_timeout` without any reply.
    pub(crate) fn has_timed_out(&self, clients: &Clients, id: ConnectionId) -> bool {
        clients.find_wait_start(id).is_some_and(|time| time < self.timeout_start)
    }
}

impl Clients {
    /// Returns whether a late reply to the request of `origin` could make a library apply a write twice.
    pub(crate) fn risks_resend(&self, origin: Origin, now: Instant) -> bool {
        origin.is_ordered()
            && (self.get_connection(origin.connection))
                .is_some_and(|connection| connection.resend_risk.may_include_write(now))
    }

    /// Returns the time since which the client of the connection `id` has waited for its next reply.
    fn find_wait_start(&self, id: ConnectionId) -> Option<Instant> {
        self.get_reply_times(id)?.replied_at
    }

    /// Returns `None` if the client of the connection `id` is not reading, and so waits for no reply.
    fn get_reply_times(&self, id: ConnectionId) -> Option<ReplyTimes> {
        let connection = self.get_connection(id)?;
        (connection.output.get_sendable_bytes() == 0).then_some(connection.reply_times)
    }
}

impl Server {
    /// Brings [`ReplyTimeouts`] up to date at the start of a sweep.
    pub(crate) fn advance_reply_timeouts(&mut self) {
        let timeouts = &mut self.reply_timeouts;
        if self.now - std::mem::replace(&mut timeouts.swept_at, self.now) >= MIN_FREEZE_DURATION {
            timeouts.resumed_at = self.now;
        }
        if self.now - timeouts.resumed_at >= MIN_REPLY_TIMEOUT {
            let subtract_duration = |duration| Instant::ZERO + (self.now - (Instant::ZERO + duration));
            timeouts.timeout_start = subtract_duration(self.settings.reply_timeout);
            timeouts.min_timeout_start =
                subtract_duration(self.settings.reply_timeout.min(MIN_REPLY_TIMEOUT));
        }
    }

    /// Returns the timeout of a call that is forwarded for the connection `id`, if its pipeline may have a write.
    pub(crate) fn compute_reply_timeout(&self, id: ConnectionId) -> Option<Duration> {
        let elapsed = self.clients.find_wait_start(id).map_or(Duration::ZERO, |time| self.now - time);
        (self.clients.risks_resend(Origin::new_ordered(id), self.now))
            .then(|| self.settings.reply_timeout.saturating_sub(elapsed))
    }

    /// Returns whether the write `request` of `connection` must be refused, so that its pipeline ends before its library repeats it.
    /// The default limit is 3.5 s, which leaves 1.5 s for the refusals.
    #[inline]
    pub(crate) fn exceeds_pipeline_timeout(&self, connection: &Connection, request: &Request<'_>) -> bool {
        (connection.reply_times.started_at)
            .is_some_and(|time| (self.now - time) * 3 >= self.settings.reply_timeout * 7)
            && repeats_slow_bulk_load(&connection.session.library_name)
            && request.is_unrepeatable()
            && !request.can_block()
    }

    /// Submits `RKV.PARTITION N FENCE`: an empty transaction, which takes the place of the write with the same `envelope`.
    pub(crate) fn submit_fence(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        partition: PartitionId,
        envelope: Option<Envelope>,
    ) -> CommandResult {
        self.check_role(self.get_identity(origin.connection), crate::UserRole::ReadWrite, "rkv.partition")?;
        let envelope = Some(envelope.ok_or("ERR FENCE needs the envelope of a native call")?);
        let submission = Submission::new(origin, Operation::Transaction(Version::MAX), &[], &[]);
        self.submit_operation(host, partition, Submission { envelope, ..submission });
        Ok(())
    }
}
