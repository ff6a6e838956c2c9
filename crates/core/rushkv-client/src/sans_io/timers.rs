//! The end of a turn: deadlines, retries, liveness checks, subscriptions and batched output.

use std::cmp::Reverse;

use rushkv_resp::native::ReadMode;
use rushkv_types::{Duration, Instant};

use super::calls::{CallIndex, Phase};
use super::link::{LinkState, SILENCE_BEFORE_PING};
use super::{CallResult, ClientCore, ServerIndex, Transport};
use crate::Cause;

/// The interval of liveness checks while calls are unfinished.
pub(super) const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(25);
const IDLE_TICK_INTERVAL: Duration = Duration::from_secs(1);

impl<Token> ClientCore<Token> {
    /// Runs due timers, writes batched output, and returns the time by which the next turn must start.
    /// Calls that time out are passed to `complete`.
    pub fn finish_turn(
        &mut self,
        now: Instant,
        transport: &mut impl Transport,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) -> Instant {
        self.expire_calls(now, complete);
        let is_tick = now >= self.next_tick_at;
        if is_tick {
            self.check_reply_timeouts(now, complete);
        }
        self.fail_abandoned_calls(complete);
        self.advance_fences(now, is_tick);
        if is_tick {
            self.run_tick(now);
        }
        if std::mem::take(&mut self.needs_reroute) {
            self.reroute_calls(now);
        }
        while let Some(&Reverse((_, tag))) = self.retry_timers.peek().filter(|timer| timer.0.0 <= now) {
            self.retry_timers.pop();
            if let Some(index) = self.calls.find_call(tag) {
                self.resume_call(now, index);
            }
        }

        self.fail_abandoned_calls(complete);
        let next_hedge_at = self.hedge_late_reads(now);
        self.send_due_hints(now);
        for connection in self.connections_to_close.drain(..) {
            transport.close_connection(connection);
        }
        while let Some(&Reverse((_, server))) = self.flush_timers.peek().filter(|timer| timer.0.0 <= now) {
            self.flush_timers.pop();
            self.flush_link(now, server, transport);
        }
        while let Some(server) = self.dirty_servers.pop() {
            self.shed_queued_calls(now, server, complete);
            match self.links[server as usize].get_flush_time() {
                flush_time if flush_time > now => self.flush_timers.push(Reverse((flush_time, server))),
                _ => self.flush_link(now, server, transport),
            }
        }
        let next_flush_at = self.flush_timers.peek().map_or(Instant::NEVER, |timer| timer.0.0);
        let next_retry_at = self.retry_timers.peek().map_or(Instant::NEVER, |timer| timer.0.0);
        self.next_tick_at
            .min(next_retry_at)
            .min(next_flush_at)
            .min(next_hedge_at)
            .min(self.schedule_hints(now))
            .min(self.get_oldest_deadline())
    }

    fn get_oldest_deadline(&self) -> Instant {
        self.calls.get_oldest_call().map_or(Instant::NEVER, |index| self.calls.get_call(index).deadline)
    }

    pub(super) fn get_oldest_call_age(&self, now: Instant) -> Duration {
        self.calls.get_oldest_call().map_or(Duration::ZERO, |index| self.get_call_age(index, now))
    }

    pub(super) fn get_call_age(&self, index: CallIndex, now: Instant) -> Duration {
        now - self.get_submission_time(self.calls.get_call(index))
    }

    fn expire_calls(&mut self, now: Instant, complete: &mut impl FnMut(Token, CallResult<'_>)) {
        while let Some(index) = self.calls.get_oldest_call().filter(|_| self.get_oldest_deadline() <= now) {
            self.expire_call(index, complete);
        }
    }

    pub(super) fn expire_call(&mut self, index: CallIndex, complete: &mut impl FnMut(Token, CallResult<'_>)) {
        let call = self.calls.get_call(index);
        let description = match call.phase {
            Phase::Sent(_) => format!("no reply from {}", self.get_server_address(call.server)),
            _ if call.is_fenced => "the outcome of an earlier write in its slot is unknown".to_owned(),
            Phase::Queued if self.links[call.server as usize].state == LinkState::Ready => {
                format!("it waited for the backlog of {}", self.get_server_address(call.server))
            }
            _ => self.get_last_obstacle().to_owned(),
        };
        let is_early = call.reply_timeout.is_some();
        let description = if is_early { format!("{description} (see --reply-timeout)") } else { description };
        self.fail_call(index, Cause::TimedOut(description), complete);
    }

    /// Restarts every call whose primary has changed or whose connection is gone.
    fn reroute_calls(&mut self, now: Instant) {
        let mut cursor = self.calls.get_oldest_call();
        while let Some(index) = cursor {
            cursor = self.calls.get_next_call(index);
            let call = self.calls.get_call(index);
            let Some(partition) = self.partitions.get(self.get_partition_index(call.slot)) else { return };
            let has_moved = match call.read_mode {
                ReadMode::Primary => partition.server != call.server,
                ReadMode::Spread | ReadMode::Hedge => partition.epoch != call.route_epoch,
            };
            match call.phase {
                Phase::Sent(generation) => {
                    if has_moved || generation != self.links[call.server as usize].generation {
                        self.end_attempt(index, false);
                        self.retry_call(now, index);
                    }
                }
                Phase::Queued if !has_moved => {}
                Phase::BackingOff if partition.epoch == call.route_epoch => {}
                Phase::Unrouted | Phase::Queued | Phase::BackingOff => {
                    self.end_attempt(index, true);
                    self.route_call(index);
                }
            }
            self.replace_lost_hedge(now, index);
        }
    }

    fn run_tick(&mut self, now: Instant) {
        let is_busy = self.calls.get_call_count() > 0
            || self.fences.has_unreleased_fence()
            || self.partitions.is_empty();
        self.update_demand(now, now - self.next_tick_at);
        self.next_tick_at = now + if is_busy { BUSY_TICK_INTERVAL } else { IDLE_TICK_INTERVAL };
        self.maintain_subscriptions(now);
        let peak_call_count = std::mem::replace(&mut self.peak_call_count, self.calls.get_call_count());
        let min_timeout = self.typical_latency.get_min_timeout();
        let has_late_call = self.get_oldest_call_age(now) >= SILENCE_BEFORE_PING.max(min_timeout);
        for server in 0..self.links.len() as ServerIndex {
            let link = &mut self.links[server as usize];
            while link.queue.peek().is_some_and(|&Reverse((_, tag))| self.calls.find_call(tag).is_none()) {
                link.queue.pop();
            }
            let reasons = self.find_shedding_reasons(server, now);
            let link = &mut self.links[server as usize];
            link.load.update_state(
                link.get_backlog_count(),
                peak_call_count as u64 + self.counters.shed_count,
                reasons,
                now,
            );
            if link.load.shed_count > 0 {
                rushkv_resp::native::write_shed(&mut link.output, std::mem::take(&mut link.load.shed_count));
            }
            if link.check_timeout(now, self.settings.connection_timeout, min_timeout) {
                self.abort_connection(now, server, "the server does not answer");
            } else if link.write_due_ping(now, min_timeout, has_late_call)
                || link.clock.write_due_request(&mut link.output, now)
                || link.needs_connection()
                || !link.queue.is_empty()
            {
                self.mark_dirty(server);
            }
        }
    }

    /// Connects if necessary, and sends queued calls until the transport refuses bytes.
    fn flush_link(&mut self, now: Instant, server: ServerIndex, transport: &mut impl Transport) {
        let link = &mut self.links[server as usize];
        link.is_dirty = false;
        link.resize_window(now);
        if link.needs_connection() {
            if now < link.reconnect_at {
                self.next_tick_at = self.next_tick_at.min(link.reconnect_at);
                return;
            }
            link.start_handshake(now, &self.settings);
            transport.open_connection(link.get_connection_id(server), &link.address);
        }
        loop {
            while self.links[server as usize].can_send()
                && let Some(Reverse((_, tag))) = self.links[server as usize].queue.pop()
            {
                if let Some(index) = self.calls.find_call(tag) {
                    self.encode_call(index);
                }
            }
            let link = &mut self.links[server as usize];
            link.probe_window();
            link.flush_output(server, transport);
            link.pacer.record_flush(now);
            if link.queue.is_empty() || !link.can_send() {
                return;
            }
        }
    }
}
