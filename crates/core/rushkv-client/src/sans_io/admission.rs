//! Adapts to the load that a server reports, and refuses calls under overload.
//!
//! While a server reports that this client's calls have a backlog, the window of the connection shrinks. The backlog thus moves into
//! the client. If it keeps growing there, the calls that have waited for `max_queue_delay` fail. They have not been sent, so they are
//! certainly not applied, and cost the server nothing.
//!
//! That needs a surge of the caller's own demand. Any other backlog is due to a fault and will probably end, so it is served in full
//! unless its calls approach their timeout. See `journal/backlog-or-surge.md`.

use std::cmp::Reverse;

use rushkv_admission::tuning::{
    CONCURRENCY_PERIOD, DEMAND_GROWTH, LOAD_REPORT_LIFETIME, MIN_WINDOW_DURATION, SHEDDING_TIMEOUT,
};
use rushkv_admission::{Capacity, ConcurrencyLimit, OverloadDetector, RecentCount};
use rushkv_types::{Duration, Instant};

use super::{CallResult, ClientCore, ServerIndex};
use crate::Cause;

/// The bounds of the interval at which the growth of a server's backlog is compared with that of all calls. Between them, it ends once
/// the backlog has changed by [`MIN_SURGE_CALL_COUNT`], because the fluctuation of the other calls would hide a smaller change.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The growth of fewer unfinished calls for one server may be random.
const MIN_SURGE_CALL_COUNT: u64 = 128;

/// The reasons for which a growing backlog may be shed.
#[derive(Clone, Copy)]
pub(super) struct SheddingReasons {
    has_queue: bool,
    is_caller_bounded: bool,
    is_surge: bool,
    /// Whether the next call has used two thirds of its timeout.
    is_near_timeout: bool,
}

/// The numbers of unfinished calls at one time.
#[derive(Clone, Copy, Default)]
struct Sample {
    taken_at: Instant,
    server_count: u64,
    client_count: u64,
}

/// What the client knows about the load of one server.
#[derive(Default)]
pub(super) struct ServerLoad {
    /// The latest report, while it is valid.
    report: Option<(Instant, Capacity)>,
    /// The latest report that has not lowered `limit`.
    unused_report_at: Option<Instant>,
    pub limit: ConcurrencyLimit,
    reply_count: u64,
    recent_replies: RecentCount,
    pub detector: OverloadDetector,
    /// Whether `detector` was shedding at the latest tick.
    pub is_shedding: bool,
    /// The calls that have been shed since the server was last told.
    pub shed_count: u32,
    /// The last two samples, the older one first.
    samples: [Sample; 2],
}

impl ServerLoad {
    pub fn record_report(&mut self, is_degraded: bool, now: Instant) {
        if self.report.is_none() {
            self.detector.restart_observation(now);
        }
        self.report = Some((now, if is_degraded { Capacity::Degraded } else { Capacity::Normal }));
        self.unused_report_at = Some(now);
    }

    /// Returns whether the server has recently reported a backlog.
    pub fn has_report(&self) -> bool {
        self.report.is_some()
    }

    /// Returns whether the server has a backlog although it works at its usual rate. The other members then probably have one too.
    #[inline]
    pub fn is_saturated(&self) -> bool {
        matches!(self.report, Some((_, Capacity::Normal)))
    }

    #[inline]
    pub fn record_reply(&mut self) {
        self.reply_count += 1;
        self.detector.record_service(1);
    }

    /// Returns the limit of a window that holds `call_count` calls. Reports continue for a round trip after the backlog has ended, so they
    /// alone would shrink it far below the server's rate.
    #[inline]
    pub fn update_limit(&mut self, call_count: u64, now: Instant) -> u64 {
        let detect_congestion =
            || self.unused_report_at.take().is_some_and(|time| now - time < LOAD_REPORT_LIFETIME);
        let min_count = self.recent_replies.update_count(self.reply_count, MIN_WINDOW_DURATION, now);
        self.limit.update_limit(call_count as usize, min_count, now, detect_congestion) as u64
    }

    /// Decides whether to shed, given the unfinished calls for this server and for all. The latter include all that have been shed.
    pub fn update_state(
        &mut self,
        server_count: u64,
        client_count: u64,
        reasons: SheddingReasons,
        now: Instant,
    ) {
        // Once the window has moved the backlog into the client, the server reports one only when the window has grown again.
        let lifetime = if reasons.has_queue { SHEDDING_TIMEOUT } else { LOAD_REPORT_LIFETIME };
        self.report.take_if(|(time, _)| now - *time >= lifetime);
        let (sample, [older, newer]) = (Sample { taken_at: now, server_count, client_count }, self.samples);
        if self.report.is_some() {
            // A caller with a fixed concurrency may shift its calls to a slow server, but does not add any.
            let has_added_calls =
                2 * client_count + older.server_count > 2 * older.client_count + server_count;
            self.detector.update_state(
                has_added_calls && !reasons.is_caller_bounded,
                (!reasons.is_near_timeout).then_some(&DEMAND_GROWTH),
                now,
            );
            let has_changed = server_count.abs_diff(newer.server_count) >= MIN_SURGE_CALL_COUNT;
            if now - newer.taken_at >= if has_changed { MIN_SAMPLE_INTERVAL } else { MAX_SAMPLE_INTERVAL } {
                self.samples = [newer, sample];
            }
        } else {
            self.samples = [sample; 2];
        }
        self.is_shedding = self.detector.is_shedding(now)
            && (self.is_shedding || reasons.is_surge || reasons.is_near_timeout);
    }
}

impl<Token> ClientCore<Token> {
    pub(super) fn handle_load(&mut self, now: Instant, server: ServerIndex, load: rushkv_resp::native::Load) {
        self.is_rate_limited = load.is_rate_limited;
        if load.has_backlog {
            self.links[server as usize].load.record_report(load.is_degraded, now);
        }
    }

    pub(super) fn find_shedding_reasons(&self, server: ServerIndex, now: Instant) -> SheddingReasons {
        let link = &self.links[server as usize];
        let next_call = link.queue.peek().and_then(|&Reverse((_, tag))| self.calls.find_call(tag));
        let age = next_call.map_or(Duration::ZERO, |index| self.get_call_age(index, now));
        SheddingReasons {
            is_caller_bounded: self.caller_bound.is_bounded(),
            has_queue: next_call.is_some(),
            is_surge: link.demand.is_surge() && link.get_backlog_count() >= MIN_SURGE_CALL_COUNT,
            is_near_timeout: age >= self.settings.call_timeout / 3 * 2,
        }
    }

    /// Returns whether the user has a rate limit, or no server has said yet that it has none.
    pub fn may_be_rate_limited(&self) -> bool {
        self.is_rate_limited || (self.settings.credentials.is_some() && self.partitions.is_empty())
    }

    /// Returns the longest wait in the client for a server with a backlog, in the last moments before `now`.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        let (delay, observed_at) = self.longest_queue;
        if now - observed_at < 2 * CONCURRENCY_PERIOD { delay } else { Duration::ZERO }
    }

    /// Measures the queue of `server` if that has a backlog, and fails its oldest calls if it is overloaded.
    #[inline]
    pub(super) fn shed_queued_calls(
        &mut self,
        now: Instant,
        server: ServerIndex,
        complete: &mut impl FnMut(Token, CallResult<'_>),
    ) {
        while let link = &mut self.links[server as usize]
            && link.load.report.is_some()
            && let Some(&Reverse((_, tag))) = link.queue.peek()
        {
            let Some(index) = self.calls.find_call(tag) else {
                link.queue.pop();
                continue;
            };
            let (is_shedding, call) = (link.load.is_shedding, self.calls.get_call(index));
            let delay = now - self.get_submission_time(call);
            if !is_shedding
                || delay < self.settings.max_queue_delay
                || call.is_uncertain
                || !self.calls.has_caller(index)
            {
                let (longest, observed_at) = self.longest_queue;
                if delay >= longest || now - observed_at >= CONCURRENCY_PERIOD {
                    self.longest_queue = (delay, now);
                }
                return;
            }
            let load = &mut self.links[server as usize].load;
            load.detector.record_refusal(now);
            load.limit.record_overload(now);
            load.shed_count += 1;
            self.counters.shed_count += 1 + self.calls.count_sharing_reads(index) as u64;
            self.fail_call(index, Cause::Overloaded, complete);
        }
    }
}
