//! Sends a late read to a second member, and takes the first reply.
//!
//! A server that has sent nothing for the hedge delay while it holds a read is *silent*. All its reads are then hedged,
//! and new ones go to a backup alone until it sends a byte. A server that answers other calls usually waits for something
//! that the backup would wait for too, so its reads are hedged only after several delays. See `journal/hedging.md`.

use std::collections::VecDeque;

use rushkv_resp::native::{DeclineReason, ReadMode, Tag};
use rushkv_types::{Duration, Instant};

use super::calls::{CallIndex, Hedge, Phase};
use super::link::Link;
use super::{ClientCore, ServerIndex};

/// A read counts as late only if it is still unanswered this much later. After a pause of the client itself, the
/// replies may merely be unread.
const RECHECK_DELAY: Duration = Duration::from_micros(300);
/// A read at a server that is not silent is hedged at this multiple of the delay.
const RESPONSIVE_DELAY_FACTOR: u32 = 4;
/// At this multiple of the delay, a read is no longer hedged, and it leaves a silent backup for the primary.
const MAX_DELAY_FACTOR: u32 = 16;
/// A backup that has declined a read as overloaded gets none of that kind for at least this long. Spread reads return
/// soon after a quick decline, because the primary has a queue too.
const OVERLOAD_BACKOFFS: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(100)];
/// The backoff of spread reads is this multiple of the time that the declined one has lost. Declines empty a backup's
/// backlog, so it would otherwise attract the next reads.
const SPREAD_BACKOFF_FACTOR: u32 = 16;
const MAX_SPREAD_BACKOFF: Duration = Duration::from_secs(4);

impl Link {
    /// Records that the server has declined a read as overloaded after holding it for `lost_time`. The backoff doubles if the
    /// previous one has not helped, because each of many clients would otherwise try again with its next read.
    pub(super) fn delay_spread_reads(&mut self, now: Instant, lost_time: Duration) {
        let repeated_backoff = self.spread_backoff * if now >= self.avoided_until[0] { 2 } else { 1 };
        self.spread_backoff = (lost_time * SPREAD_BACKOFF_FACTOR)
            .max(repeated_backoff)
            .clamp(OVERLOAD_BACKOFFS[0], MAX_SPREAD_BACKOFF);
        self.avoided_until[0] = self.avoided_until[0].max(now + self.spread_backoff);
    }
}

/// The schedule of the checks for late reads. The first check of each read follows the cursor of the call table.
#[derive(Default)]
pub(super) struct HedgeSchedule {
    /// The time at which a check was found due. It runs [`RECHECK_DELAY`] later.
    noticed_at: Option<Instant>,
    /// The late reads that have no hedge yet, with the time of their last check.
    late_reads: VecDeque<(Instant, Tag)>,
}

impl<Token> ClientCore<Token> {
    /// Returns the age from which a read is late. The policy needs seconds to adapt in a client with few calls.
    #[inline]
    pub(super) fn get_hedge_delay(&self) -> Duration {
        self.hedge_policy.get_delay().max(self.typical_latency.get_min_timeout())
    }

    /// Hedges the reads that are late, and returns the time of the next check.
    #[inline]
    pub(super) fn hedge_late_reads(&mut self, now: Instant) -> Instant {
        if let Some(noticed_at) = self.hedge_schedule.noticed_at {
            if now < noticed_at + RECHECK_DELAY {
                return noticed_at + RECHECK_DELAY;
            }
            self.check_due_reads(now, noticed_at);
        }
        let due_at = self.find_next_check().map_or(Instant::NEVER, |(due_at, _)| due_at);
        self.hedge_schedule.noticed_at = (due_at <= now).then_some(now);
        if due_at <= now { now + RECHECK_DELAY } else { due_at }
    }

    /// Returns the read that is next to be checked, and when.
    #[inline]
    fn find_next_check(&mut self) -> Option<(Instant, CallIndex)> {
        let first_check = self.calls.find_unchecked_read();
        let first_check =
            first_check.map(|index| (self.get_submission_time(self.calls.get_call(index)), index));
        let repeated_check = loop {
            let Some(&(checked_at, tag)) = self.hedge_schedule.late_reads.front() else { break None };
            match self.calls.find_call(tag) {
                Some(index) => break Some((checked_at, index)),
                None => self.hedge_schedule.late_reads.pop_front(),
            };
        };
        let (time, index) = first_check.into_iter().chain(repeated_check).min()?;
        Some((time + self.get_hedge_delay(), index))
    }

    #[cold]
    fn check_due_reads(&mut self, now: Instant, noticed_at: Instant) {
        while let Some((_, index)) = self.find_next_check().filter(|&(due_at, _)| due_at <= noticed_at) {
            if !self.calls.mark_checked(index) {
                self.hedge_schedule.late_reads.pop_front();
            }
            if self.check_read(now, noticed_at, index) {
                self.hedge_schedule.late_reads.push_back((now, self.calls.get_tag(index)));
            }
        }
    }

    /// Acts on a read that was late at `noticed_at`. Returns whether it needs another check.
    fn check_read(&mut self, now: Instant, noticed_at: Instant, index: CallIndex) -> bool {
        let (call, delay) = (self.calls.get_call(index), self.get_hedge_delay());
        if !matches!(call.phase, Phase::Sent(_) | Phase::Queued) {
            return false;
        }
        let (server, read_mode) = (call.server, call.read_mode);
        let age = noticed_at - self.get_submission_time(call);
        let link = &mut self.links[server as usize];
        if link.check_silence(noticed_at, delay) {
            self.mark_dirty(server);
            self.hedge_server_reads(now, server);
        } else if link.is_silent && read_mode != ReadMode::Primary && age >= delay * MAX_DELAY_FACTOR {
            // A failed backup must not delay a read for long, whatever the budget is.
            self.end_attempt(index, true);
            self.route_call(index);
            return false;
        } else if link.is_silent
            || (age >= delay * RESPONSIVE_DELAY_FACTOR
                && read_mode != ReadMode::Hedge
                && !link.load.is_saturated())
        {
            self.send_hedge(now, index);
        }
        read_mode != ReadMode::Primary
            || (self.calls.get_call(index).needs_hedge()
                && self.can_hedge()
                && age < delay * MAX_DELAY_FACTOR)
    }

    #[inline]
    pub(super) fn can_hedge(&self) -> bool {
        self.settings.hedges_reads && self.hedge_policy.has_budget()
    }

    fn hedge_server_reads(&mut self, now: Instant, server: ServerIndex) {
        let mut cursor = self.calls.get_oldest_call();
        while let Some(index) = cursor.filter(|_| self.can_hedge()) {
            cursor = self.calls.get_next_call(index);
            if self.calls.get_call(index).server == server {
                self.send_hedge(now, index);
            }
        }
    }

    fn send_hedge(&mut self, now: Instant, index: CallIndex) {
        let call = self.calls.get_call(index);
        if !call.needs_hedge() {
            return;
        }
        let Some(server) = self.reserve_hedge(now, self.get_partition_index(call.slot), call.server) else {
            return;
        };
        let call = self.calls.get_call_mut(index);
        call.hedge = Some(Hedge { server, generation: self.links[server as usize].generation });
        call.was_hedged = true;
        self.write_attempt(index, server, ReadMode::Hedge);
        self.mark_dirty(server);
    }

    /// Sends another hedge if the connection of the call's hedge has ended.
    pub(super) fn replace_lost_hedge(&mut self, now: Instant, index: CallIndex) {
        let is_lost = |hedge: Hedge| self.links[hedge.server as usize].generation != hedge.generation;
        if self.calls.get_call(index).hedge.is_some_and(is_lost) {
            self.end_hedge(index);
            self.send_hedge(now, index);
        }
    }

    /// Stops waiting for the call's hedge, if it has one.
    #[inline]
    pub(super) fn end_hedge(&mut self, index: CallIndex) {
        if let Some(Hedge { server, generation }) = self.calls.get_call_mut(index).hedge.take() {
            let link = &mut self.links[server as usize];
            link.sent_count -= u32::from(link.generation == generation);
        }
    }

    /// Handles every answer but a result to a hedge, or to a read that was sent to a backup.
    pub(super) fn handle_decline(
        &mut self,
        now: Instant,
        server: ServerIndex,
        index: CallIndex,
        reason: DeclineReason,
    ) {
        self.counters.decline_count += 1;
        let partition_index = self.get_partition_index(self.calls.get_call(index).slot);
        let lost_time = now - self.get_submission_time(self.calls.get_call(index));
        let call = self.calls.get_call_mut(index);
        match reason {
            DeclineReason::TouchedKey | DeclineReason::NeedsPrimary => call.needs_primary = true,
            DeclineReason::Overloaded => {
                let kind_index = usize::from(call.server != server || call.read_mode == ReadMode::Hedge);
                let link = &mut self.links[server as usize];
                match kind_index {
                    0 => link.delay_spread_reads(now, lost_time),
                    _ => link.avoided_until[kind_index] = now + OVERLOAD_BACKOFFS[kind_index],
                }
            }
            DeclineReason::NotBackup => {
                self.backups[partition_index].servers.retain(|backup| *backup != server);
            }
        }
        call.needs_primary |= server == self.partitions[partition_index].server;
        if call.server == server || (call.needs_primary && call.read_mode != ReadMode::Primary) {
            self.end_attempt(index, true);
            self.route_call(index);
        } else {
            self.end_hedge(index);
        }
        if self.links[self.calls.get_call(index).server as usize].is_silent {
            self.send_hedge(now, index);
        }
    }
}
