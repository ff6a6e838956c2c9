//! Decides after which delay a read is late, and how many reads may be hedged. See `journal/hedging.md`.

use rushkv_types::{Duration, Instant};

/// Shorter pauses of a server are ordinary scheduling, and cost less than the caches that hedges make backups build.
const MIN_DELAY: Duration = Duration::from_millis(4);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The delay is adjusted after each period, which has at least this length and this number of replies.
const MIN_PERIOD: Duration = Duration::from_millis(250);
const MIN_REPLY_COUNT: u64 = 64;
/// A read is slow if it takes longer than the delay divided by this. The delay grows while more than one in
/// [`SLOW_READ_RATIO`] is, so it is about three times the 98th percentile.
const SLOW_READ_DIVISOR: u32 = 3;
const SLOW_READ_RATIO: u64 = 50;
/// After a period in which most hedges were useless, the delay grows, and does not shrink for this long.
const LOSS_MEMORY: Duration = Duration::from_secs(5);
/// With more than one late read in this many, the cause is overload or distance, and hedging stops for a period.
const OVERLOAD_RATIO: u64 = 4;
/// Each read earns one credit, and a hedge costs this many.
const HEDGE_COST: u64 = 20;
/// Credits are saved for this long. They then cover all reads of one server in six for 0.6 s.
const SAVING_TIME: Duration = Duration::from_secs(2);
const MIN_CREDIT_LIMIT: u64 = 32 * HEDGE_COST;

#[derive(Default)]
struct Period {
    started_at: Instant,
    reply_count: u64,
    late_count: u64,
    /// It omits the replies of backups, which are slow during a fault.
    slow_count: u64,
    /// The hedged reads that the hedge answered, and those that the first attempt answered.
    won_count: u64,
    lost_count: u64,
}

pub(super) struct HedgePolicy {
    delay: Duration,
    credit_count: u64,
    credit_limit: u64,
    is_overloaded: bool,
    held_until: Instant,
    period: Period,
}

impl HedgePolicy {
    pub fn new() -> Self {
        Self {
            delay: MIN_DELAY,
            credit_count: MIN_CREDIT_LIMIT,
            credit_limit: MIN_CREDIT_LIMIT,
            is_overloaded: false,
            held_until: Instant::ZERO,
            period: Period::default(),
        }
    }

    /// Returns the age from which a read is late, and the silence from which a server is.
    #[inline]
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    #[inline]
    pub fn has_budget(&self) -> bool {
        self.credit_count >= HEDGE_COST && !self.is_overloaded
    }

    pub fn charge_hedge(&mut self) {
        self.credit_count -= HEDGE_COST;
    }

    /// Records the `latency` of a read from its submission on. `has_hedge_won` is present if a hedge could have
    /// answered it.
    #[inline]
    pub fn record_reply(
        &mut self,
        now: Instant,
        latency: Duration,
        is_from_backup: bool,
        has_hedge_won: Option<bool>,
    ) {
        self.credit_count = (self.credit_count + 1).min(self.credit_limit);
        self.period.reply_count += 1;
        self.period.won_count += u64::from(has_hedge_won == Some(true));
        self.period.lost_count += u64::from(has_hedge_won == Some(false));
        self.period.late_count += u64::from(latency > self.delay);
        self.period.slow_count += u64::from(!is_from_backup && latency * SLOW_READ_DIVISOR > self.delay);
        if self.period.reply_count >= MIN_REPLY_COUNT && now - self.period.started_at >= MIN_PERIOD {
            self.finish_period(now);
        }
    }

    #[cold]
    fn finish_period(&mut self, now: Instant) {
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let saved_count = period.reply_count as f64 * SAVING_TIME.div_duration_f64(now - period.started_at);
        self.credit_limit = MIN_CREDIT_LIMIT.max(saved_count as u64);
        self.is_overloaded = period.late_count * OVERLOAD_RATIO > period.reply_count;
        let delay = if self.is_overloaded {
            self.delay * 2
        } else if period.lost_count > period.won_count {
            self.held_until = now + LOSS_MEMORY;
            self.delay * 3 / 2
        } else if period.slow_count * SLOW_READ_RATIO > period.reply_count {
            self.delay * 5 / 4
        } else if now < self.held_until {
            self.delay
        } else {
            self.delay * 9 / 10
        };
        self.delay = delay.clamp(MIN_DELAY, MAX_DELAY);
    }
}
