//! Reads at a server that does not serve their partition as its primary. See `docs/design/backup-reads.md`.

use std::ops::ControlFlow::{self, Break, Continue};

use rushkv_commands::Command;
use rushkv_replication::BackupRoute;
use rushkv_resp::native::{self, DeclineReason, ReadMode};
use rushkv_store::{Call, Outcome, compute_untouched_time};
use rushkv_types::driver::Host;
use rushkv_types::{Duration, PartitionId};

use crate::Server;
use crate::compat::lost_watches::is_session_request;
use crate::executor::execution::Submission;
use crate::executor::request::{Destination, Operation, Origin, Request, WatchRole};
use crate::executor::waiting::Wait;

/// The time after which a backup declines a native read that it has not been able to answer.
pub(crate) const NATIVE_READ_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns whether the reply to a request depends on nothing but the committed state of its declared keys.
#[inline]
pub(crate) fn is_plain_read(request @ Request { header, commands, .. }: &Request<'_>) -> bool {
    matches!(header.operation, Operation::Command | Operation::Transaction(_) | Operation::Batch(_))
        && header.envelope.is_none()
        && request.watches.is_empty()
        && commands.iter().all(|command| {
            !command.is_write()
                && command.get_script_command().is_none()
                && command.get_blocking_condition().is_none()
        })
        && !is_session_request(request)
}

impl Server {
    /// Returns the value of [`Origin::read_mode`] for a new request.
    #[inline]
    pub(crate) fn choose_read_mode(&self, submission: &Submission<'_>, partition: PartitionId) -> ReadMode {
        let Submission { origin, envelope, watches, commands, .. } = submission;
        let mode = match origin.destination {
            Destination::Next
                if self
                    .clients
                    .get_connection(origin.connection)
                    .is_some_and(|connection| connection.session.is_read_only) =>
            {
                ReadMode::Spread
            }
            _ => origin.read_mode,
        };
        let is_read = || envelope.is_none() && watches.is_empty() && !commands.iter().any(Command::is_write);
        if mode != ReadMode::Primary && is_read() && !self.is_map_primary(partition) {
            mode
        } else {
            ReadMode::Primary
        }
    }

    /// Makes one attempt to answer a request from a backup's cache. Continues if the request needs the primary.
    pub(crate) fn attempt_backup_read(
        &mut self,
        host: &mut dyn Host,
        request @ Request { header, .. }: &Request<'_>,
        sees_pending: bool,
    ) -> ControlFlow<Option<Wait>> {
        // A new primary answers the reads of any client while its fence lasts.
        if header.origin.read_mode == ReadMode::Primary
            && header.origin.watch_role != WatchRole::Command
            && !self.is_map_primary(header.partition)
        {
            return Continue(());
        }
        // A request that a job has parsed is too long for a backup, even for the inspection of its keys.
        let is_long = request.buffer.is_some_and(|buffer| buffer.get_commands().is_some());
        let result = match !sees_pending && !is_long && is_plain_read(request) {
            true => self.read_backup_cache(host, request),
            false => Err(DeclineReason::NeedsPrimary),
        };
        match result {
            Ok(wait) => Break(wait),
            // The next confirmation by a primary ends the wait. The read would only add to a late primary's backlog.
            Err(DeclineReason::TouchedKey) if header.origin.read_mode != ReadMode::Hedge => {
                Break(Some(Wait::Route(header.partition)))
            }
            Err(reason) if self.decline_read(host, header.origin, reason) => Break(None),
            Err(_) => Continue(()),
        }
    }

    fn read_backup_cache(
        &mut self,
        host: &mut dyn Host,
        original @ Request { header, .. }: &Request<'_>,
    ) -> Result<Option<Wait>, DeclineReason> {
        let (partition, is_hedge) = (header.partition, header.origin.read_mode == ReadMode::Hedge);
        let has_cache = self.store.has_backup(partition);
        // A new cache pins the unapplied entries of its partition.
        if (!has_cache && self.store.is_write_throttled()) || (is_hedge && self.replicator.is_saturated()) {
            return Err(DeclineReason::Overloaded);
        }
        let route = self.replicator.get_backup_route(partition, header.ready_at, is_hedge);
        match route {
            BackupRoute::NotMember => return Err(DeclineReason::NotBackup),
            BackupRoute::NeedsPrimary => return Err(DeclineReason::NeedsPrimary),
            BackupRoute::Serve | BackupRoute::ServeUntouched if has_cache => {}
            _ => return Ok(Some(Wait::Confirmation(partition))),
        }
        // Another member may have an uncertain write that commits later.
        if header.origin.read_mode == ReadMode::Primary
            && self.is_map_primary(partition)
            && !self.replicator.has_matching_logs(partition)
        {
            return Err(DeclineReason::NeedsPrimary);
        }
        // A backup may compare only two clocks, whereas the primary compares those of all members.
        if self.replicator.get_wall_clock().is_uncertain()
            && original.commands.iter().any(Command::may_report_ttl)
        {
            return Err(DeclineReason::NeedsPrimary);
        }
        let request = rushkv_commands::Request::new(original.get_body(&[]), None, header.protocol);
        let call = Call { ticket: header.ticket, ..self.create_call(partition) };
        // A key that may have expired is left to the primary, so a time that is too late does no harm.
        let mut wall_time = call.latest_wall_time;
        if route == BackupRoute::ServeUntouched {
            let entries = self.replicator.iter_uncommitted_payloads(partition);
            wall_time =
                wall_time.max(compute_untouched_time(&request, entries).ok_or(DeclineReason::TouchedKey)?);
        }
        let mut reply = std::mem::take(&mut self.reply_buffer);
        let result = match self.store.execute_request(Call { wall_time, ..call }, &request, &mut reply) {
            Outcome::Read => Ok(self.deliver_read(host, original, None, &mut reply)),
            Outcome::Waiting(ticket) => Ok(Some(Wait::Load(ticket))),
            Outcome::WriteRefused | Outcome::LongRequestRefused => Err(DeclineReason::NeedsPrimary),
            outcome => unreachable!("a read at a backup yielded {outcome:?}"),
        };
        self.recycle_reply_buffer(reply);
        if result == Ok(None) {
            self.replicator.record_backup_read(partition, header.ready_at, route);
            self.now = host.read_clock();
            self.log_answered_request(original);
            self.counters.reads += 1;
            self.counters.backup_reads += 1;
            if route == BackupRoute::ServeUntouched {
                host.count_event("server_backup_read_confirmed_by_manager");
            }
        }
        result
    }

    /// Declines the request of `origin` if it is a spread read or a hedge of a native client. Returns whether it is.
    pub(crate) fn decline_read(
        &mut self,
        host: &mut dyn Host,
        origin: Origin,
        reason: DeclineReason,
    ) -> bool {
        let (Destination::Tag(tag), ReadMode::Spread | ReadMode::Hedge) =
            (origin.destination, origin.read_mode)
        else {
            return false;
        };
        self.counters.declined_reads += 1;
        host.count_event(match reason {
            DeclineReason::TouchedKey => "server_read_declined_touched_key",
            DeclineReason::NotBackup => "server_read_declined_not_backup",
            DeclineReason::Overloaded => "server_read_declined_overloaded",
            DeclineReason::NeedsPrimary => "server_read_declined_needs_primary",
        });
        if let Some(connection) = self.clients.modify_connection(origin.connection) {
            native::write_decline(connection.output.get_unordered_buffer(), tag, reason);
        }
        true
    }
}
